package stories

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// unagreedRollback leaves a stopped voter whose log ends in a rollback of A1 that was never agreed. The other two have finalized A1's consumer.
// putBack gives those two their disks from before all that.
func unagreedRollback(t *testing.T) (survivor *node, others []*node, b1 *block, putBack func()) {
	n := newNetwork(t)
	voters, between := n.foundLinked(3, 0)
	for _, v := range voters {
		v.config.Tuning.ElectionTimeout = 1500 * time.Millisecond
	}
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.shows("cross-unsafe", b1)
	}
	voters = leaderFirst(voters)
	survivor, others = voters[0], voters[1:]
	time.Sleep(4 * time.Second) // until the log is quiet
	for _, v := range others {
		v.pause() // A running validator renames files under the copy.
	}
	putBack = keepDisks(t, others...)
	for _, v := range others {
		v.wake()
	}
	for _, v := range others {
		v.endpoints[n.A].Lag(a1)
	}
	replace(a1)
	time.Sleep(700 * time.Millisecond)
	for _, v := range others {
		between.sever(survivor, v)
	}
	time.Sleep(900 * time.Millisecond)
	survivor.kill()
	n.A.Move(a1)
	n.S.Finalize(n.S.Add(post(a1), post(b1)))
	for _, v := range others {
		v.endpoints[n.A].Lag(nil)
		v.shows("finalized", b1)
		v.told()
	}
	for _, w := range between {
		w.cut.Store(false)
	}
	return survivor, others, b1, putBack
}

// The survivor's log is the latest that is left, so the cluster starts from it.
func TestNotice_APlainStartKeepsNoRollbackThatWasNeverAgreed(t *testing.T) {
	survivor, others, b1, putBack := unagreedRollback(t)
	killAll(others...)
	putBack()
	start(survivor, others[0], others[1])
	survivor.shows("finalized", b1)
}

// The survivor rejoins, and counts another notice 1. Later only its folder `log` is put back, and the others are lost.
func TestNotice_ACountOfAnotherNoticeVouchesForNoRollback(t *testing.T) {
	survivor, others, b1, _ := unagreedRollback(t)
	log, old := filepath.Join(survivor.config.DataDir, "log"), filepath.Join(t.TempDir(), "log")
	must(t, os.CopyFS(old, os.DirFS(log)))
	c1 := survivor.C.Add(hello)
	survivor.start().shows("cross-unsafe", c1)
	replace(c1)
	survivor.told("rollback C1: C0")
	killAll(survivor, others[0], others[1])
	must(t, os.RemoveAll(log))
	must(t, os.Rename(old, log))
	survivor.recoverAsOnlyVoter()
	survivor.start().confirm()
	survivor.shows("finalized", b1)
}
