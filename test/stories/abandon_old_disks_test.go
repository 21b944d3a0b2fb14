package stories

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
)

// A log that Belay cannot find is never taken for one that does not exist.

// Belay has called the log valid and finalized.
// Its index is then out of reach for a while, as on a volume that was not mounted.
func TestAbandon_AConsumerStandsThoughTheIndexOfItsDeadSourceIsMislaidForAWhile(t *testing.T) {
	n, v := alone(t)
	defer n.keepProducing(n.S, 300*time.Millisecond)()
	a := n.finalize(3, hello)
	v.says(a[1].Message(0), "valid finalized")
	refusesAll(v.endpoints[n.A])
	succeeds(t, "an abandon", func() error { return v.abandon(n.A) })
	v.stop()
	index, away := filepath.Join(v.config.DataDir, "index"), filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(index, away))
	v.start().shows("cross-unsafe", n.C.Add(hello))
	consumer := n.B.Move(n.B.Head().ChildAt(a[1].Time, consume(a[1].Message(0))))
	v.outlasts(12*time.Second, consumer)
	v.stop()
	must(t, os.RemoveAll(index))
	must(t, os.Rename(away, index))
	v.start().shows("cross-unsafe", consumer)
}

// withOldDisk stops a voter, and puts it back on a disk from before it finalized a block of A, whose node then dies.
// Settlement still has the batch, and that is final. The two steps come before and after that disk's last moment.
func withOldDisk(t *testing.T, before, after func(*node)) (v *node, consumer *block) {
	n, v := alone(t)
	t.Cleanup(n.keepProducing(n.S, 300*time.Millisecond))
	old := t.TempDir()
	v.status()
	before(v)
	v.stop()
	must(t, os.CopyFS(old, os.DirFS(v.config.DataDir)))
	after(v.start())
	source := n.finalize(3, hello)[1]
	v.says(source.Message(0), "valid finalized")
	v.stop()
	refusesAll(v.endpoints[n.A])
	must(t, os.RemoveAll(v.config.DataDir))
	must(t, os.CopyFS(v.config.DataDir, os.DirFS(old)))
	v.hideItsReturn() // Otherwise it would know of the loss, and not start.
	return v, n.B.Head().ChildAt(source.Time, consume(source.Message(0)))
}

func (v *node) abandonByForce(c *chain) error {
	_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "a story", Force: true})
	return err
}

func TestAbandon_AConsumerOfAFinalizedLogStandsThoughTheVoterIsBackOnAnOldDisk(t *testing.T) {
	v, consumer := withOldDisk(t, func(*node) {}, func(*node) {})
	v.start().shows("cross-unsafe", v.C.Add(hello))
	succeeds(t, "an abandon", func() error { return v.abandon(v.A) })
	v.outlasts(12*time.Second, v.B.Move(consumer))
	v.endpoints[v.A].Heal()
	defer v.keepProducing(v.A, time.Second)()
	v.shows("cross-unsafe", consumer)
}

func TestAbandon_AForcedAbandonOnAnOldDiskIsRefusedUntilSettlementIsReadAgain(t *testing.T) {
	v, consumer := withOldDisk(t, func(*node) {}, func(*node) {})
	refusesAll(v.endpoints[v.S])
	v.start().shows("needs source A2", v.B.Move(consumer))
	if err := v.abandonByForce(v.A); !strings.Contains(fmt.Sprint(err), "has yet to read settlement") {
		t.Errorf("the abandon gives %v", err)
	}
	v.endpoints[v.S].Heal()
	succeeds(t, "an abandon", func() error { return v.abandonByForce(v.A) })
	v.outlasts(3*time.Second, consumer)
	v.endpoints[v.A].Heal()
	v.shows("cross-unsafe", consumer)
}

// The old disk has an abandon. It lacks the readmission, and the batches that followed.
func TestAbandon_AnOldDisksAbandonInvalidatesNoConsumerUntilSettlementIsReadAgain(t *testing.T) {
	v, consumer := withOldDisk(t, func(v *node) { must(t, v.abandonByForce(v.A)) }, func(v *node) {
		request := api.ReadmitRequest{ChainID: v.A.ID}
		succeeds(t, "the readmission", func() error { return v.admin.ReadmitChain(t.Context(), request) })
	})
	refusesAll(v.endpoints[v.S])
	v.start().outlasts(12*time.Second, v.B.Move(consumer))
	v.endpoints[v.S].Heal()
	v.endpoints[v.A].Heal()
	v.shows("cross-unsafe", consumer)
}

// restartedWithoutSettlement has a block that waits for dead A, and a voter that has not read settlement since its start.
func restartedWithoutSettlement(t testing.TB) (v *node, consumer *block) {
	n, v := alone(t)
	v.stop()
	refusesAll(v.endpoints[n.A])
	refusesAll(v.endpoints[n.S])
	v.start()
	_, consumer = n.pair()
	v.shows("needs source A1", consumer)
	return v, consumer
}

func TestAbandon_AVoidNeedsOnlyAQuorumAfterARestart(t *testing.T) {
	v, consumer := restartedWithoutSettlement(t)
	_, err := v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: v.B.ID, Hash: consumer.Hash, Reason: "a story"})
	must(t, err)
	v.shows("invalid", consumer)
	v.told("voided B1: B0")
	v.endpoints[v.S].Heal() // Without settlement Belay vouches for no block.
	defer v.keepProducing(v.S, 300*time.Millisecond)()
	v.shows("cross-unsafe", replace(consumer))
}

func TestAbandon_AForcedAbandonNeedsOnlyAQuorumAfterARestart(t *testing.T) {
	if known.Bug(t, "C-abandon-after-restart", `has yet to read settlement`) {
		return
	}
	v, consumer := restartedWithoutSettlement(t)
	must(t, v.abandonByForce(v.A))
	v.fallsInTime(consumer)
}
