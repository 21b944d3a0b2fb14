package stories

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// blockFollower has the events that a client has handled, in words.
type blockFollower struct {
	t      *testing.T
	mu     sync.Mutex
	events []string
	// wanted has those that the story has expected so far.
	wanted []string
}

func streamAfter(after *block, level api.Level) api.BlocksRequest {
	return api.BlocksRequest{ChainID: after.Chain.ID, MinLevel: level, After: after.Block}
}

func followBlocks(t *testing.T, after *block, level api.Level, validators ...*node) *blockFollower {
	c, f := clientOf(t, validators...), &blockFollower{t: t}
	go func() {
		err := c.FollowBlocks(t.Context(), streamAfter(after, level), func(event api.BlockEvent) error {
			f.note(eventsInWords(after.Chain, event)...)
			return nil
		})
		f.note(err.Error())
	}()
	return f
}

// eventsInWords leaves out the fillers. The client has checked that no block is missing.
func eventsInWords(c *chain, events ...api.BlockEvent) (words []string) {
	for _, event := range events {
		if name := c.NameOf(event.Cursor()); event.Type == api.Undo {
			words = append(words, undoTo(c.Find(event.To.Hash), uint64(event.Notice)))
		} else if !strings.HasSuffix(name, "+") {
			words = append(words, name)
		}
	}
	return words
}

func (f *blockFollower) note(events ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.events = append(f.events, events...)
}

// rivalBranch is [replaceBranch], and also returns the rival's child.
func rivalBranch(b *block) (rival, child *block) {
	rival = b.Parent.Child()
	child = rival.Child()
	b.Chain.Move(child)
	return rival, child
}

// gets waits until just these events have come since the last call. A block stands for its apply.
func (f *blockFollower) gets(events ...any) {
	f.t.Helper()
	for _, event := range events {
		f.wanted = append(f.wanted, fmt.Sprint(event))
	}
	eventually(f.t, "the events", strings.Join(f.wanted, ", "), func() string {
		f.mu.Lock()
		defer f.mu.Unlock()
		return strings.Join(f.events, ", ")
	})
}

func undoTo(b *block, notice uint64) string {
	return fmt.Sprintf("undo to %s by %d", strings.TrimRight(b.String(), "+"), notice)
}

// page returns what belay_blocks gives, in words.
func (v *node) page(request api.BlocksRequest) string {
	events, err := v.client.Blocks(v.t.Context(), request)
	if isRetry(err) {
		return "retry"
	} else if err != nil {
		return err.Error()
	}
	return fmt.Sprint(eventsInWords(v.chain(request.ChainID), events...))
}

func (v *node) pages(request api.BlocksRequest, events ...any) {
	v.t.Helper()
	eventually(v.t, v.config.Name+"'s page", "["+strings.TrimSpace(fmt.Sprintln(events...))+"]", func() string { return v.page(request) })
}

// refusesCursor demands the same error of a page and of a follower.
func (v *node) refusesCursor(request api.BlocksRequest, code int, why string) {
	v.t.Helper()
	waitFor(v.t, "more than retry", func() bool { return v.page(request) != "retry" })
	ctx, cancel := context.WithTimeout(v.t.Context(), time.Minute)
	defer cancel()
	err := v.client.FollowBlocks(ctx, request, func(event api.BlockEvent) error { return fmt.Errorf("the event %+v", event) })
	if wantCode(v.t, err, code); !strings.Contains(err.Error(), why) {
		v.t.Errorf("%+v got %q, and not %q", request, err, why)
	}
	eventually(v.t, "the page", err.Error(), func() string { return v.page(request) })
}

func TestStream_ARollbackAndAReturnToTheOldBranch(t *testing.T) {
	n, v := alone(t)
	a0, b0 := n.A.Head(), n.B.Head()
	local, source, consumer := followBlocks(t, a0, api.LocalUnsafe, v), followBlocks(t, a0, api.CrossUnsafe, v), followBlocks(t, b0, api.CrossUnsafe, v)
	a1, b1 := n.pair()
	local.gets(a1)
	source.gets(a1)
	consumer.gets(b1)

	rival, child := rivalBranch(a1)
	local.gets(undoTo(a0, 1), rival, child)
	source.gets(undoTo(a0, 1), rival, child)
	consumer.gets(undoTo(b0, 1))
	v.pages(streamAfter(a1, api.CrossUnsafe), undoTo(a0, 1), rival, child)

	a2 := a1.Child(hello)
	a3 := a2.Child(hello)
	n.A.Move(a3)
	source.gets(undoTo(a0, 2), a1, a2, a3)
	v.pages(streamAfter(a1, api.CrossUnsafe), a2, a3) // A client that was away all that time has nothing to undo.
	consumer.gets(replace(b1))
}

func TestStream_AReorganizationOfSettlementUndoesOnlyCrossSafe(t *testing.T) {
	n, v := alone(t)
	a0 := n.A.Head()
	unsafe, safe, final := followBlocks(t, a0, api.CrossUnsafe, v), followBlocks(t, a0, api.CrossSafe, v), followBlocks(t, a0, api.Finalized, v)
	a1, a2 := n.A.Add(hello), n.A.Add(hello)
	unsafe.gets(a1, a2)
	n.S.Add(post(a1))
	s2 := n.S.Add(post(a2))
	safe.gets(a1, a2)

	replaceBranch(s2)
	safe.gets(undoTo(a1, 1))
	v.pages(streamAfter(a2, api.CrossSafe), undoTo(a1, 1))

	n.S.Finalize(n.S.Add(post(a2)))
	safe.gets(a2)
	final.gets(a1, a2)
	unsafe.gets()
}

func TestStream_GoesOnThroughTheLossOfEachValidator(t *testing.T) {
	n, voters := threeVoters(t)
	f := followBlocks(t, n.A.Head(), api.CrossUnsafe, voters...)
	for k, v := range voters { // One of them has the subscription.
		b := n.A.Add(hello)
		f.gets(b)
		v.stop()
		rival, child := rivalBranch(b)
		f.gets(undoTo(b.Parent, uint64(k+1)), rival, child)
		v.start()
		v.pages(streamAfter(b, api.CrossUnsafe), undoTo(b.Parent, uint64(k+1)), rival, child)
	}
	voters[1].stop()
	voters[2].stop()
	if got := voters[0].page(streamAfter(n.A.Head(), api.CrossUnsafe)); got != "retry" {
		t.Errorf("a validator with no quorum gave %s", got)
	}
}

func TestStream_AValidatorThatCannotHearTheChainAppliesNothingAndIsLeft(t *testing.T) {
	n, voters := threeVoters(t)
	deaf, a0 := voters[0], n.A.Head()
	stays, leaves := followBlocks(t, a0, api.CrossUnsafe, deaf), followBlocks(t, a0, api.CrossUnsafe, voters...)
	a1 := n.A.Add(hello)
	stays.gets(a1)
	leaves.gets(a1)
	refusesAll(deaf.endpoints[n.A])
	eventually(t, "the deaf validator's page", "retry", func() string { return deaf.page(streamAfter(a1, api.CrossUnsafe)) })

	a2 := n.A.Add(hello)
	leaves.gets(a2)
	stays.gets()
	madeUp := streamAfter(a2, api.CrossUnsafe)
	madeUp.After.Hash[0]++
	if got := deaf.page(madeUp); got != "retry" {
		t.Errorf("a validator that cannot hear the chain placed a cursor: %s", got)
	}
	deaf.endpoints[n.A].Heal()
	stays.gets(a2)
}

func TestStream_AnOldCursorGetsEveryFinalBlockAfterARestart(t *testing.T) {
	n, v := alone(t)
	a0, fallen := n.A.Head(), n.A.Add(hello)
	v.shows("cross-unsafe", fallen)
	rival, child := rivalBranch(fallen)
	v.shows("rolled-back", fallen)
	n.S.Add(post(rival, child))
	events := []any{rival, child}
	for _, b := range v.finalizesInLots(300) { // That is more than a page, and more than a segment of the index.
		events = append(events, b)
	}
	v.stop()
	v.start()
	followBlocks(t, a0, api.Finalized, v).gets(events...)
	followBlocks(t, fallen, api.CrossUnsafe, v).gets(append([]any{undoTo(a0, 1)}, events...)...)
	v.refusesCursor(streamAfter(fallen, api.Finalized), api.CodeCursorTooOld, "never finalized")
}

func TestStream_ABadCursorGetsAClearError(t *testing.T) {
	n, v := alone(t)
	finals := v.finalize(3, hello)
	v.shows("finalized", finals[2])
	unposted := n.A.Add(hello)
	v.shows("cross-unsafe", unposted)
	for _, cursor := range []api.Block{
		{Number: finals[0].Number, Hash: common.Hash{1}},
		{Number: finals[0].Number, Hash: finals[1].Hash},
		{Number: finals[2].Number, Hash: common.Hash{1}},
		{Number: unposted.Number, Hash: common.Hash{1}},
		{Number: unposted.Number + 300, Hash: unposted.Hash},
		{Number: 1<<64 - 1, Hash: common.Hash{1}},
		n.B.Head().Block,
	} {
		v.refusesCursor(api.BlocksRequest{ChainID: n.A.ID, MinLevel: api.CrossUnsafe, After: cursor}, api.CodeCursorTooOld, "cannot be placed")
	}
	unknown := api.BlocksRequest{ChainID: message.ChainIDFromUint64(4242), MinLevel: api.CrossUnsafe, After: unposted.Block}
	v.refusesCursor(unknown, api.CodeUnknownChain, "unknown chain")

	// A block that has yet to reach the level is placed once it has.
	if got := v.page(streamAfter(unposted, api.CrossSafe)); got != "retry" {
		t.Errorf("an unposted cursor at cross-safe got %s", got)
	}
	early, next := followBlocks(t, unposted, api.CrossSafe, v), n.A.Add(hello)
	n.S.Add(post(unposted, next))
	early.gets(next)
}

func TestStream_ARestoreKeepsACursorOrRefusesIt(t *testing.T) {
	n, v := alone(t)
	a0 := n.A.Head()
	unsafe, final := followBlocks(t, a0, api.CrossUnsafe, v), followBlocks(t, a0, api.Finalized, v)
	a1 := n.A.Add(hello)
	unsafe.gets(a1)
	restore := v.backUp()

	a2 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1, a2)))
	final.gets(a1, a2)
	lost := n.A.Add(hello)
	unsafe.gets(a2, lost)
	rival, child := rivalBranch(lost)
	unsafe.gets(undoTo(a2, 1), rival, child)

	restore()
	for _, level := range api.Levels {
		if got := v.page(streamAfter(a0, level)); got != "retry" {
			t.Errorf("before the confirmation, the page at %v was %s", level, got)
		}
	}
	v.confirm()
	a5 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(rival, child, a5)))
	unsafe.gets(a5)
	final.gets(rival, child, a5)
	v.refusesCursor(streamAfter(lost, api.CrossUnsafe), api.CodeCursorTooOld, "lost it in a restore")
}

func TestStream_FollowersCauseNoReadOfABlock(t *testing.T) {
	n, voters := threeVoters(t)
	v, a0 := voters[0], n.A.Head()
	blocks := grow(n.A, 20)
	var events []any
	for _, b := range blocks {
		events = append(events, b)
	}
	for _, v := range voters {
		v.shows("cross-unsafe", blocks[len(blocks)-1])
	}
	passesUnstalled(t, 5*time.Second) // Each block is hashed a second time.
	for _, calls := range []chaintest.Calls{chaintest.Receipts, "eth_getBlockByHash"} {
		count(v.endpoints[n.A], calls)
		for range 20 {
			followBlocks(t, a0, api.CrossUnsafe, v).gets(events...)
		}
		if reads := v.endpoints[n.A].Faulted(); reads > 0 {
			t.Errorf("the node got %d calls of %s", reads, calls)
		}
	}
}

func TestStream_ACursorOlderThanTheExpiryWindowIsRefused(t *testing.T) {
	n := longAgo(t, 3*expiryWindow)
	v := n.configure("validator-0")
	countSeconds(v)
	v.start()
	old := v.finalizesInLots(300)
	later := n.A.Head().Time + 2*expiryWindow
	var batches []chaintest.Log
	for _, c := range n.rollups() {
		batches = append(batches, post(c.Move(c.Head().ChildAt(later))))
	}
	recent := n.A.Head()
	n.S.Finalize(n.S.Add(batches...))
	v.shows("finalized", recent)
	next := n.A.Add(hello)

	for _, disk := range []string{"pruned", "empty"} {
		passesUnstalled(t, 7*time.Second) // The index is pruned every five.
		if v.stop(); disk == "empty" {
			must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
		}
		v.start()
		v.refusesCursor(streamAfter(old[5], api.Finalized), api.CodeCursorTooOld, "older than the expiry window")
		awaitBlock(t, old[5], api.Finalized, v).ends("unknown")
		followBlocks(t, recent, api.CrossUnsafe, v).gets(next)
	}
}

func TestStream_OldBlocksComeFromTheArchive(t *testing.T) {
	n, voters, _, past := archivedPastOf(t, 1)
	forgetPast(n, voters)
	request := streamAfter(past[3], api.Finalized)
	enough := errors.New("the follower has the segment")
	err := clientOf(t, voters...).FollowBlocks(t.Context(), request, func(event api.BlockEvent) error {
		if event.Block != past[event.Block.Number-past[0].Number].Block {
			t.Errorf("the event %+v has the wrong block", event)
		}
		if event.Block == past[len(past)-1].Block {
			return enough
		}
		return nil
	})
	if !errors.Is(err, enough) {
		t.Fatal(err)
	}
}

// Between them the followers want a new view many times a second, and at cross-safe each view needs a new reading.
func TestStream_FollowersCauseNoPoll(t *testing.T) {
	n, v := alone(t)
	a0, a1 := n.A.Head(), n.A.Add(hello)
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
	count(v.endpoints[n.S], chaintest.Heads)
	pollsDuring := func(work func()) int64 {
		before := v.endpoints[n.S].Faulted()
		var workers sync.WaitGroup
		end := time.Now().Add(5 * time.Second)
		for k := range 10 {
			workers.Go(func() {
				for time.Sleep(time.Duration(k) * 7 * time.Millisecond); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
					work()
				}
			})
		}
		workers.Wait()
		return v.endpoints[n.S].Faulted() - before
	}
	idle := pollsDuring(func() {})
	followed := pollsDuring(func() {
		_, _ = v.client.Blocks(t.Context(), streamAfter(a0, api.CrossSafe))
		_, _ = v.client.AwaitBlock(t.Context(), n.A.ID, a1.Block, api.CrossSafe)
	})
	if idle == 0 || followed > idle*5/4 {
		t.Errorf("settlement's node was polled %d times with followers, and %d times without", followed, idle)
	}
	v.pages(streamAfter(a0, api.CrossSafe), a1)
}
