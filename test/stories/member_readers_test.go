package stories

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// Every voter returns on a disk from before notice 1, which is lost, as it may be. Notice 1 is then given again, for another
// rollback. A reader that slept through all this catches up by a checkpoint, and so never finds that its log went back.
func TestMember_AReaderThatOutlivesTheLogPushesTheNoticesOfTheNewOne(t *testing.T) {
	for name, drills := range map[string]int{"the voters have a fingerprint at its old index": 150, "they have none": 230} {
		t.Run(name, func(t *testing.T) { readerOutlivesTheLog(t, drills) })
	}
}

func readerOutlivesTheLog(t *testing.T, drills int) {
	n, voters := threeVoters(heavy(t))
	killAll(voters...)
	putBack := keepDisks(t, voters...)
	start(voters...)
	reader := n.configure("reader").start()
	pushed := func() (fault string) {
		ctx, stop := context.WithTimeout(t.Context(), patience)
		defer stop()
		_ = reader.client.FollowNotices(ctx, 0, func(notice api.Notice) {
			fault = cmp.Or(fault, n.chain(notice.Fault.ChainID).NameOf(notice.Fault.Block))
			stop()
		})
		return fault
	}
	a1 := n.A.Add(hello)
	reader.shows("cross-unsafe", a1)
	replace(a1)
	if got := pushed(); got != "A1" {
		t.Fatalf("the first notice is of %s", got)
	}
	reader.pause()
	killAll(voters...)
	putBack()
	start(voters...)

	c1 := n.C.Add(hello)
	voters[0].shows("cross-unsafe", c1)
	replace(c1)
	voters[0].told("rollback C1: C0")
	var drilling sync.WaitGroup
	for range 10 {
		drilling.Go(func() {
			for range drills {
				number, _ := voters[0].admin.Halt(t.Context(), api.HaltRequest{Reason: strings.Repeat("drill ", 300)})
				voters[0].resume(api.ResumeRequest{Halt: hexutil.Uint64(number)})
			}
		})
	}
	drilling.Wait()
	time.Sleep(3 * time.Second) // The voters save a checkpoint.

	reader.wake()
	select {
	case <-reader.exited: // That is right too.
		reader.start()
	case <-time.After(5 * time.Second):
	}
	reader.told("rollback C1: C0")
	if got := pushed(); got != "C1" {
		t.Errorf("belay_notices says that notice 1 is of C1, and a subscription to the same reader that it is of %s", got)
	}
}

// The backup is older than chain C, and the reader runs on through the restore.
func TestMember_AReaderOutlivesARestoreToFewerChains(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0]
	reader, added := n.configure("reader"), *v.follows(n.C)
	v.config.Network.Chains, reader.config.Network.Chains = v.config.Network.Chains[:2], reader.config.Network.Chains[:2]
	restore := v.start().backUp()
	reader.start()
	must(t, v.admin.Call(t.Context(), nil, "admin_addChain", api.ChainRequest{
		ChainID: n.C.ID, Endpoints: []string{added.RPC}, Anchor: n.C.Head().Block, AnchorTimestamp: hexutil.Uint64(genesisTime),
	}))
	c1 := n.C.Add(hello)
	n.C.KeepFilling(t)
	reader.shows("cross-unsafe", c1)

	restore()
	waitFor(t, "the reader to follow the restored log, or to say why it cannot", func() bool {
		select {
		case <-reader.exited:
			return true // A panic fails the test as the reader is buried.
		default:
			status, err := reader.client.Status(t.Context())
			return err == nil && status.AwaitsConfirmation
		}
	})
}

// The readers have applied entries that the voter's old disk lacks. Their fingerprints are of a log that is gone.
func TestMember_ReadersThatAreAheadDoNotOutvoteAVoterThatReturnsOnAnOldDisk(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	readers := []*node{n.configure("reader-0").start(), n.configure("reader-1").start()}
	a1 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	v.shows("finalized", a1)
	v.kill()
	putBack := keepDisks(t, v)
	v.start()
	for k := range 30 {
		v.resume(v.halt(fmt.Sprint("drill ", k)))
	}
	for _, reader := range readers {
		reader.says(a1.Message(0), "valid finalized")
	}
	v.kill()
	putBack()
	grow(n.B, 3)
	v.launch()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(lookPace) {
		n.B.Add(hello)
	}
	if strings.Contains(v.said.String(), "has diverged") {
		t.Fatalf("the only voter takes itself for diverged, and says %s", v.ask(checkOf(a1.Message(0), api.Finalized)))
	}
	v.says(a1.Message(0), "valid finalized")
}
