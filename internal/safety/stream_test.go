package safety_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/blockstream"
)

// TestStreamOfBlocksAgreesWithModel is here for the histories and the model. On each chain and level, one client reads
// after every step, and another seldom. Each must then hold just the ancestors of the model's head.
func TestStreamOfBlocksAgreesWithModel(t *testing.T) {
	t.Parallel()
	mustOccur := []string{
		"undo at local-unsafe", "undo at cross-unsafe", "undo at cross-safe", "undo of a live block", "two undos in a page",
		"undo below the finalized head", "block applied again", "apply below the finalized head", "cursor placed after a restore",
		"early cursor",
	}
	checkHistories(t, *histories/4, mustOccur, func(t *rapid.T, counts map[string]int) {
		h := newHistory(t, counts)
		h.neverRestored = !h.oneIn(4)
		var prompt, late []*streamClient
		for i := range h.tips {
			for _, level := range api.Levels {
				prompt, late = append(prompt, newStreamClient(h, i, level)), append(late, newStreamClient(h, i, level))
			}
		}
		h.afterStep = func() {
			readAll(prompt)
			if h.oneIn(16) {
				readAll(late)
				for _, c := range late {
					c.readFromAbove()
				}
			}
		}
		h.run(t)
		readAll(late)
	})
}

// streamClient obeys the events of one stream.
type streamClient struct {
	*history
	chain int
	level api.Level
	holds []api.Block
	// appliedAt has the latest notice when each block was last applied.
	appliedAt map[api.Block]uint64
	// restoredAt is the notice base when the client last held the right blocks.
	restoredAt uint64
}

func newStreamClient(h *history, chain int, level api.Level) *streamClient {
	c := &streamClient{history: h, chain: chain, level: level, appliedAt: map[api.Block]uint64{}}
	c.holds = c.blocksAt(api.Finalized)
	return c
}

func readAll(clients []*streamClient) {
	for _, c := range clients {
		c.read()
	}
}

// blocksAt lists the model's blocks at a level, from the anchor up.
func (c *streamClient) blocksAt(level api.Level) (blocks []api.Block) {
	for b := c.model.before[c.chain][level]; b != nil; b = b.parent {
		if b.number <= c.model.known(c.chain).number {
			blocks = append(blocks, b.ref())
		}
	}
	slices.Reverse(blocks)
	return blocks
}

func (c *streamClient) cursor() api.Block { return c.holds[len(c.holds)-1] }

func (c *streamClient) read() {
	finals := c.blocksAt(api.Finalized)
	view := blockstream.View{
		State: c.state, Chain: c.chain, Level: c.level, Vouched: c.level,
		Final: func(number uint64) (common.Hash, bool) { return finals[number-finals[0].Number].Hash, true },
	}
	events, err := view.Events(c.cursor())
	c.count("two undos in a page", len(events) > 1 && events[1].Type == api.Undo)
	for _, event := range events {
		c.obey(event)
	}
	restored := c.state.NoticeBase() != c.restoredAt
	refusal, _ := errors.AsType[*api.Error](err)
	switch want := c.blocksAt(c.level); {
	case err == nil && slices.Equal(c.holds, want):
		c.count("cursor placed after a restore", restored)
		c.restoredAt = c.state.NoticeBase()
	case len(events) > 0 && restored:
		c.read()
	case err == nil || !restored:
		c.t.Fatalf("%v holds %v, and should hold %v; it got %v and %v", c, c.holds, want, events, err)
	case refusal.Code == api.CodeCursorTooOld && len(c.holds) > 1:
		c.holds = c.holds[:len(c.holds)-1] // The error's advice must lead somewhere.
		c.read()
	case refusal.Code != api.CodeRetry:
		c.t.Fatalf("%v was refused the anchor: %v", c, err)
	}
}

// readFromAbove tries each live block that lacks the level as a cursor. It gets retry, or a notice that did undo it.
func (c *streamClient) readFromAbove() {
	view := blockstream.View{State: c.state, Chain: c.chain, Level: c.level, Vouched: c.level}
	for _, b := range c.blocksAt(api.LocalUnsafe)[len(c.blocksAt(c.level)):] {
		events, _ := view.Events(b)
		c.count("early cursor", len(events) == 0)
		if len(events) > 0 && c.state.NoticeBase() == 0 && !c.isUndoneBy(b, uint64(events[0].Notice)) {
			c.t.Fatalf("%v, from the live block %v, got %+v", c, b, events)
		}
	}
}

func (c *streamClient) String() string {
	return fmt.Sprintf("the %v client of %c", c.level, 'A'+c.chain)
}

func (c *streamClient) obey(event api.BlockEvent) {
	if !event.Follows(api.BlocksRequest{MinLevel: c.level, After: c.cursor()}) {
		c.t.Fatalf("%v holds %v, and got %+v", c, c.holds, event)
	}
	chain := c.state.Chain(c.chain)
	if event.Type == api.Apply {
		_, again := c.appliedAt[event.Block]
		c.count("block applied again", again)
		c.count("apply below the finalized head", event.Block.Number < chain.Height(api.Finalized))
		c.holds, c.appliedAt[event.Block] = append(c.holds, event.Block), c.state.LatestNotice()
		return
	}
	c.count("undo at "+c.level.String(), true)
	c.count("undo of a live block", chain.IsLive(c.cursor()))
	c.count("undo below the finalized head", event.To.Number < chain.Height(api.Finalized))
	kept := slices.Index(c.holds, event.To) + 1
	if kept == 0 {
		c.t.Fatalf("%v holds %v, and got %+v", c, c.holds, event)
	}
	for k, dropped := range c.holds[kept:] {
		// The others fall with the lowest.
		right := uint64(event.Notice) > c.appliedAt[dropped] && (k > 0 || c.isUndoneBy(dropped, uint64(event.Notice)))
		if c.state.NoticeBase() == 0 && !right {
			c.t.Fatalf("%v dropped %v, which it applied after notice %d, by %+v", c, dropped, c.appliedAt[dropped], event)
		}
	}
	c.holds = c.holds[:kept]
}

// isUndoneBy reports whether a notice voided a block, replaced it, or lowered the client's level below it.
func (c *streamClient) isUndoneBy(b api.Block, number uint64) bool {
	notices, _ := c.state.Notices(number - 1)
	if len(notices) == 0 {
		return false
	}
	notice := notices[0]
	isUnder := func(head *api.Block) bool { return c.byName[nameOf(head.Hash)].extends(c.byName[nameOf(b.Hash)]) }
	return notice.Fault.Block == b || slices.ContainsFunc(notice.Chains, func(f api.Fall) bool {
		replaced := f.FirstReplaced != nil && f.FirstReplaced.Number <= b.Number && isUnder(f.LastReplaced)
		lowered := isUnder(f.Old.At(c.level)) && !isUnder(f.New.At(c.level))
		return f.ChainID == c.state.Chain(c.chain).ID() && (replaced || lowered)
	})
}
