package stories

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// archivedPast begins a story with three voters, and a bucket that holds four segments of A from before its anchor.
func archivedPast(t *testing.T) (*network, []*node, *s3test.Server, []*block) {
	return archivedPastOf(t, 4)
}

func TestArchive_AnEmptyValidatorChecksOldMessagesFromTheArchive(t *testing.T) {
	n, voters, store, past := archivedPast(t)
	forgetPast(n, voters)
	reader := n.configure("reader-0")
	reader.config.Archive = &store.Archive
	reader.endpoints[n.A].Tamper(chaintest.Receipts, half)
	reader.start().says(past[0].Message(0), "valid finalized")
	reader.says(forged(past[700].Message(0)), "invalid no-such-log")
	reader.shows("finalized", past[300])

	var consumed []chaintest.Log
	for _, b := range past {
		consumed = append(consumed, consume(b.Message(0)))
	}
	reader.shows("cross-unsafe", n.B.Add(consumed...))
	// Its node now serves the final blocks above the archive, and none below.
	reader.endpoints[n.A].Heal()
	reader.endpoints[n.A].Hold(chaintest.Calls(past[len(past)-1].Hash.Hex()))
	reader.hasFilled()
	node, err := reader.client.Node(t.Context())
	if must(t, err); node.History[0].Since != hexutil.Uint64(genesisTime) {
		t.Errorf("the history is %+v", node.History)
	}
}

func TestArchive_TheStoreIsKilledAndItsObjectsAreDamagedAndSwappedUnderLoad(t *testing.T) {
	n, voters, store, past := archivedPast(t)
	files := store.Objects()
	contents := func() (all []string) {
		for _, file := range files {
			content, _ := os.ReadFile(file)
			all = append(all, string(content))
		}
		return all
	}
	sound := contents()
	forgetPast(n, voters)

	// Each round asks every validator about a block that none has read yet, in each segment.
	var rounds atomic.Int64
	var load sync.WaitGroup
	var ended atomic.Bool
	load.Go(func() {
		for ; !ended.Load(); rounds.Add(1) {
			for i := int(rounds.Load()) % 200; i < len(past); i += 256 {
				for _, v := range voters {
					v.neverWrongAbout(past[i])
				}
			}
		}
	})
	defer load.Wait()
	defer ended.Store(true)
	underLoad := func() {
		from, recent := rounds.Load(), n.B.Add(hello)
		voters[0].shows("cross-unsafe", n.B.Add(consume(recent.Message(0))))
		waitFor(t, "more checks", func() bool { return rounds.Load() > from+5 })
	}

	underLoad()
	store.Kill()
	underLoad()
	waiting := n.C.Head().ChildAt(n.A.Head().Time, consume(past[254].Message(0)), consume(past[510].Message(0)), consume(past[766].Message(0)))
	for i, content := range []string{sound[1], sound[0], strings.Map(func(r rune) rune { return r ^ 1 }, sound[2]), sound[3][:2000]} {
		must(t, os.WriteFile(files[i], []byte(content), 0o600))
	}
	store.Restart()
	n.C.Move(waiting)
	underLoad()
	voters[0].shows(fmt.Sprint("needs source A", past[766].Number), waiting)

	for _, v := range voters {
		v.endpoints[n.A].Heal()
	}
	voters[0].shows("cross-unsafe", waiting)
	waitFor(t, "the repair", func() bool { return slices.Equal(contents(), sound) })
	voters[0].told()
}

// neverWrongAbout asks about a final block's message and a forgery of it. Retry is never wrong.
func (v *node) neverWrongAbout(b *block) {
	if got := v.ask(checkOf(b.Message(0), api.Finalized)); strings.HasPrefix(got, "invalid") {
		v.t.Errorf("%s says %s of %v", v.config.Name, got, b)
	}
	if got := v.ask(checkOf(forged(b.Message(0)), api.Finalized)); strings.HasPrefix(got, "valid") {
		v.t.Errorf("%s says %s of a forgery in %v", v.config.Name, got, b)
	}
}

// A's history is served so slowly that each of its segments keeps a writer for over four minutes.
func TestArchive_OneChainKeepsNoOtherOutOfTheArchive(t *testing.T) {
	n, store := newNetwork(t), s3test.Start(t)
	grow(n.A, 8*256+10)
	v := n.configure("validator-0")
	v.config.Archive = &store.Archive
	v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
		time.Sleep(time.Second)
		return reply
	})
	v.start().meetsFault(n.A, 12)
	n.S.Finalize(n.S.Add(post(grow(n.C, 300)...)))
	waitFor(t, "C's segment", func() bool { return len(store.Objects()) > 0 })
}

// A is abandoned, and its old logs are only in the archive, whose store is down. One voter's configuration has no archive.
func TestArchive_NoFalseNoticeFromAVoterThatHasNoArchive(t *testing.T) {
	n, voters, store, past := archivedPastOf(t, 1)
	voters[2].config.Archive = nil
	forgetPast(n, voters)
	v := voters[0]
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	store.Kill()
	b2, c1 := n.B.Add(consume(past[30].Message(0))), n.C.Move(n.C.Head().ChildAt(n.A.Head().Time, consume(past[60].Message(0))))
	v.outlasts(15*time.Second, b2)
	store.Restart()
	v.shows("cross-unsafe", b2, c1)
}

// A is abandoned. C consumes a final log of it, which is in the archive, while the archive's store restarts.
func TestArchive_NoFalseNoticeWhileTheArchiveIsDown(t *testing.T) {
	n, voters, store, past := archivedPast(t)
	forgetPast(n, voters)
	v := voters[0]
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "a story", Force: true})
	must(t, err)
	store.Kill()
	c1 := n.C.Move(n.C.Head().ChildAt(n.A.Head().Time, consume(past[300].Message(0))))
	v.outlasts(12*time.Second, c1)
	store.Restart()
	v.shows("cross-unsafe", c1)
}
