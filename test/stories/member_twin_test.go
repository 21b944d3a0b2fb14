package stories

import (
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/s3test"
)

// redirect has one validator's new connections to another reach a third.
func (l links) redirect(from, to, twin *node) {
	var second, third, caller, called, reached int
	for place, v := range map[*int]*node{&caller: from, &called: to, &reached: twin} {
		_, err := fmt.Sscanf(v.config.Listen.Peer, linkedHost, &second, &third, place)
		must(v.t, err)
	}
	l.reject(from, to)
	from.link(linkAddress(second, third, caller, called), linkAddress(second, third, reached, reached), new(way), new(way))
}

// besideASnapshotsOriginal cuts two voters off from the third, and from the archive. A snapshot of one of them starts beside the
// third, at the same address. It returns that third, which has skipped the other, and the original.
func besideASnapshotsOriginal(t *testing.T) (skipping, original *node, a1 *block) {
	all, between := newNetwork(t).foundLinked(3, 1)
	skipping, original, skipped, twin := all[0], all[1], all[2], all[3]
	store := s3test.Start(t)
	var isCutOff atomic.Bool
	behindGateway(store, all[1:3], func(w http.ResponseWriter, _ *http.Request) bool { return isCutOff.Load() && slowDown(w) })
	skipping.config.Archive, twin.config.Archive = &store.Archive, &store.Archive
	a1, _ = skipping.startWithPair(all[:3]...)
	awaitFirstCopy(t, store)
	original.stop()
	must(t, os.Rename(original.config.DataDir, twin.config.DataDir)) // As in a snapshot, the files keep their times of birth.
	must(t, os.CopyFS(original.config.DataDir, os.DirFS(twin.config.DataDir)))
	original.start().resume(original.halt("until its member has resumed"))

	isCutOff.Store(true)
	skipping.resume(skipping.halt("until it has all that the others have copied"))
	for _, v := range all[1:3] {
		between.sever(v, skipping)
		between.sever(v, twin)
	}
	between.redirect(skipping, original, twin)
	twin.config.Name, twin.config.Advertise.Peer = original.config.Name, original.config.Listen.Peer
	twin.launch()
	succeeds(t, "the skip", func() error {
		return skipping.admin.Call(t.Context(), nil, "admin_skipVoters", []string{skipped.config.Name})
	})
	return skipping, original, a1
}

func TestMember_NoHaltIsMissedWhileASnapshotsOriginalRunsBesideASkippedVoter(t *testing.T) {
	if known.Bug(t, "cloned-machines", `WRONG: log 0 of chain 1's block \d+ is valid`) {
		return
	}
	skipping, original, a1 := besideASnapshotsOriginal(t)
	original.says(a1.Message(0), "valid cross-unsafe")
	skipping.halt("an exploit")
	original.neverSays(5*time.Second, "valid", a1.Message(0), api.CrossUnsafe)
}
