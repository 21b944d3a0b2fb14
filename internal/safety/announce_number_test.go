package safety_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func (s *script) numbered(number uint64, name string) *safety.Announce {
	b := s.block(name)
	return &safety.Announce{Chain: uint32(b.chain), First: b.ref(), Last: b.ref(), Number: number}
}

func TestAnAnnouncementWithAPassedNumberDoesNothing(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1 A2 B1")
	state := mustApply(t, s.state, s.numbered(7, "A2"), s.numbered(1, "B1"))
	if a, b := state.Chain(0).LastAnnouncement(), state.Chain(1).LastAnnouncement(); a != 7 || b != 1 {
		t.Errorf("after a checkpoint the last numbers are %d and %d", a, b)
	}
	for _, number := range []uint64{1, 6, 7} {
		late := s.numbered(number, "A1")
		if _, err := state.Apply(late); !errors.Is(err, safety.ErrNoNews) || state.AnnounceReply(late).Outcome != api.OutcomePassed {
			t.Errorf("number %d gave %v", number, err)
		}
	}
	if reply := state.AnnounceReply(s.numbered(7, "A2")); reply.Outcome != "" {
		t.Errorf("a repeat of the last call does not wait, but gives %+v", reply)
	}
}

func TestAnAnnouncementOfBlocksThatStandUsesUpItsNumber(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1 A2")
	call := s.numbered(1, "A1")
	state := mustApply(t, s.state, call, s.observeRollback(s.block("A2")).record)
	if _, err := state.Apply(call); !errors.Is(err, safety.ErrNoNews) {
		t.Errorf("a copy that came after the child had fallen gave %v", err)
	}
}

func TestAnAnnouncementsReplySaysWhatItDid(t *testing.T) {
	for name, c := range map[string]struct {
		steps   []string
		outcome api.AnnounceOutcome
		notice  hexutil.Uint64
	}{
		"it waits":               {[]string{"see A1 A2", "doubt A1..A2"}, "", 0},
		"they fall":              {[]string{"see A1 A2", "doubt A1..A2", "unposted A"}, api.OutcomeRolledBack, 1},
		"they return later":      {[]string{"see A1 A2", "doubt A1..A2", "unposted A", "see A3"}, api.OutcomeRolledBack, 1},
		"they were never seen":   {[]string{"doubt A1..A2", "unposted A"}, api.OutcomeRolledBack, 0},
		"the first is posted":    {[]string{"see A1 A2", "post A1", "doubt A1..A2", "unposted A"}, api.OutcomeRolledBack, 1},
		"both are posted":        {[]string{"see A1 A2", "post A1..A2", "doubt A1..A2", "unposted A"}, api.OutcomePosted, 0},
		"a rival is posted":      {[]string{"post A1'..A2'", "doubt A1..A2", "unposted A"}, api.OutcomeRolledBack, 0},
		"a shorter one is":       {[]string{"post A1'", "doubt A1..A2", "unposted A"}, api.OutcomeRolledBack, 0},
		"its child is invalid":   {[]string{"see A3", "void A3", "doubt A1..A2", "unposted A"}, api.OutcomeRolledBack, 2},
		"they are voided unseen": {[]string{"doubt A1..A2", "unposted A", "see A1 A2", "void A1", "doubt A1..A2"}, api.OutcomeRolledBack, 0},
		"they are voided later":  {[]string{"see A1 A2", "doubt A1..A2", "unposted A", "void A1", "doubt A1..A2"}, api.OutcomeRolledBack, 1},
		"the last has a child":   {[]string{"see A1 A2", "doubt A1..A2", "see A3"}, api.OutcomeBuiltUpon, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 2)
			for _, step := range c.steps {
				s.run(step)
			}
			call := &safety.Announce{First: s.block("A1").ref(), Last: s.block("A2").ref(), Number: s.state.Chain(0).LastAnnouncement()}
			want := api.AnnounceReply{Outcome: c.outcome, Notice: c.notice, LastAnnouncement: hexutil.Uint64(call.Number)}
			restored, err := safety.Restore(s.state.Checkpoint())
			if got := restored.AnnounceReply(call); err != nil || got != want {
				t.Errorf("the reply is %+v, and not %+v: %v", got, want, err)
			}
		})
	}
}

func TestTheRecordOfAnAnnouncementThatHasEndedIsRefused(t *testing.T) {
	s := newScript(t, 2)
	s.run("doubt A1")
	rewind := s.observeUnposted(s.model.mayFall(0)[0]).record
	if _, err := mustApply(t, s.state, rewind).Apply(rewind); !errors.Is(err, safety.ErrStale) {
		t.Errorf("a second copy gives %v", err)
	}
}

func TestAnAnnouncementNeedsItsOwnChainsKeyInForce(t *testing.T) {
	s := newScript(t, 2)
	s.run("see A1")
	own, others, revoked, unknown := common.Hash{1}, common.Hash{2}, common.Hash{3}, common.Hash{4}
	state := mustApply(t, s.state,
		&safety.IssueKey{Name: "own", ChainID: s.state.Chain(0).ID(), Hash: own},
		&safety.IssueKey{Name: "other's", ChainID: s.state.Chain(1).ID(), Hash: others},
		&safety.IssueKey{Name: "revoked", ChainID: s.state.Chain(0).ID(), Hash: revoked},
		&safety.RevokeKey{Hash: revoked},
	)
	for _, key := range []common.Hash{own, others, revoked, unknown} {
		call := s.numbered(1, "A1")
		call.Key, call.Unsent = key, true
		if after, err := state.Apply(call); (after.LatestNotice() > 0) != (key == own) {
			t.Errorf("key %d gave %d notices, and %v", key[0], after.LatestNotice(), err)
		}
	}
}
