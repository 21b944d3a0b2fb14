package judge

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func apply(d *draft) api.BlockEvent {
	return api.BlockEvent{Type: api.Apply, Block: *d.ref(), ParentHash: d.Parent}
}

func undo(to *draft, notice hexutil.Uint64) api.BlockEvent {
	return api.BlockEvent{Type: api.Undo, To: *to.ref(), Notice: notice}
}

func (s *story) events(level api.Level, after *draft, events ...api.BlockEvent) *history.BlockEvents {
	request := api.BlocksRequest{ChainID: idOf(after.Chain), MinLevel: level, After: *after.ref()}
	return &history.BlockEvents{Validator: s.via, Sent: s.tick(), Received: s.tick(), Request: request, Events: events}
}

func (s *story) page(level api.Level, after *draft, events ...api.BlockEvent) {
	s.out.Write(s.events(level, after, events...))
}

func (s *story) followerAt(cursor *draft, refusal string) {
	r := s.events(api.CrossUnsafe, cursor)
	r.Validator, r.Sent, r.Refusal = -1, storyStart, refusal
	s.out.Write(r)
}

var streamPairs = []pair{
	{"a stream skips a block", []rule{ruleStreamBranch}, func(s *story, bad bool) {
		a1, a2 := s.grow(chainA), s.grow(chainA)
		s.page(api.CrossUnsafe, either(bad, a1.parent, a1), apply(a2))
	}},
	{"a stream applies a block below its level", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.page(either(bad, api.CrossSafe, api.CrossUnsafe), a.parent, apply(a))
	}},
	{"an undo goes deeper than its notice", []rule{ruleUndoNotice}, func(s *story, bad bool) {
		a1, a2 := s.grow(chainA), s.grow(chainA)
		s.rollBack(a2)
		s.cascade(api.CauseRollback, a2)
		s.page(api.CrossUnsafe, a2, undo(either(bad, a1.parent, a1), 1))
	}},
	{"a stream keeps a block after its notice", []rule{ruleFallShown}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		s.page(api.CrossUnsafe, either(bad, a, a.parent))
	}},
	{"a page is empty below a head that was shown", []rule{ruleStreamWhole}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.show(api.CrossUnsafe, a)
		s.page(api.CrossUnsafe, either(bad, a.parent, a))
	}},
	{"a follower is stuck", []rule{ruleStreamWhole}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.show(api.CrossUnsafe, a)
		s.at(11).followerAt(either(bad, a.parent, a), "")
	}},
	{"a follower's cursor is refused", []rule{ruleCursorKept}, func(s *story, bad bool) {
		s.followerAt(s.grow(chainA), either(bad, "it cannot be placed", ""))
	}},
}
