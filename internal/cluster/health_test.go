package cluster

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

var quiet = slog.New(slog.DiscardHandler)

func newHealth(name string) *Health {
	return NewHealth(HealthOptions{Name: name, Replica: NewReplica(nil, quiet, nil), Mesh: new(simulated), Logger: quiet})
}

// hear gives a validator a reply from each of some peers, just now.
func (p *Health) hear(replies map[string]beat) {
	var links []*peerLink
	for name, reply := range replies {
		l := newPeerLink(p, raftlog.Member{Name: name, Peer: name})
		reply.Life = cmp.Or(reply.Life, p.life)
		l.receive(reply)
		links = append(links, l)
	}
	p.links.Store(&links)
	p.survey()
}

var working = beat{Working: true}

func TestEachTicketGivesEachRankToOneValidatorAndTheFirstToEachInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views []*Health
		for _, name := range []string{"a", "b", "c"} {
			peers := map[string]beat{"a": working, "b": working, "c": working}
			delete(peers, name)
			views = append(views, newHealth(name))
			p := views[len(views)-1]
			if p.hear(peers); p.Rank(0) != 2 || p.Rank(1) != 2 {
				t.Errorf("%s does not come last before it has started work", name)
			}
			p.StartWork()
		}
		firsts := map[int]bool{}
		for _, ticket := range []uint64{1<<64 - 3, 1<<64 - 2, 1<<64 - 1} {
			ranks := []int{views[0].Rank(ticket), views[1].Rank(ticket), views[2].Rank(ticket)}
			firsts[slices.Index(ranks, 0)] = true
			if slices.Sort(ranks); !slices.Equal(ranks, []int{0, 1, 2}) {
				t.Errorf("ticket %d gives ranks %v", ticket, ranks)
			}
		}
		if len(firsts) != len(views) {
			t.Errorf("only %v come first", firsts)
		}
	})
}

func TestOnlyPeersThatAreAliveAndWorkingAreRanked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newHealth("c")
		p.hear(map[string]beat{"a": working, "b": {}})
		if p.Rank(0) != 1 || len(p.Peers()) != 2 {
			t.Errorf("rank %d, with peers %v", p.Rank(0), p.Peers())
		}
		time.Sleep(aliveWithin)
		if p.survey(); p.Rank(0) != 0 || p.Rank(1) != 0 || len(p.Peers()) != 0 {
			t.Errorf("after a silence, rank %d, with peers %v", p.Rank(0), p.Peers())
		}
	})
}

func TestATieIsDivergenceWhileItLastsAndBeingOutvotedIsForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newHealth("a")
		for k, step := range []struct {
			b, c     comparison
			diverged bool
		}{
			{unknown, unknown, false}, {different, unknown, true}, {different, same, false},
			{different, different, true}, {same, same, true},
		} {
			if p.hear(map[string]beat{"b": {Comparison: step.b}, "c": {Comparison: step.c}}); p.Diverged() != step.diverged {
				t.Errorf("at step %d, diverged is %t", k, p.Diverged())
			}
		}
		if _, err := p.Replica.Propose(t.Context(), &safety.Refutation{}); err == nil {
			t.Error("a diverged replica may propose")
		}
	})
}

func TestARestartedValidatorIsNotOutvotedByRepliesToItsEarlierRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, p := beat{Life: newHealth("a").life, Comparison: different}, newHealth("a")
		if p.hear(map[string]beat{"b": late, "c": late}); p.Diverged() {
			t.Error("it takes itself for diverged")
		}
	})
}

// eachRecord observes records, of a replica that has no checkpoints.
type eachRecord struct {
	Observer
	do func()
}

func (e eachRecord) Observe(_, _ *safety.State) { e.do() }

func TestABeatSentDuringALongCatchUpIsTrue(t *testing.T) {
	entries := []raftlog.Entry{{Index: 1, Data: safety.Encode(&safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainID{1}}}})}}
	halt := safety.Encode(&safety.Halt{Key: "first"})
	for index := uint64(2); index < 10_000; index++ {
		entries = append(entries, raftlog.Entry{Index: index, Data: halt})
	}
	entries = append(entries, raftlog.Entry{Index: 10_000, Data: safety.Encode(&safety.Resume{Halt: 1})})

	peer, p := newHealth("a"), newHealth("b")
	var last beat
	p.Replica = NewReplica(nil, quiet, eachRecord{do: func() { last = p.beat() }})
	peer.Replica.Apply(entries[:1])
	p.Replica.Apply(entries[:1])
	p.Replica.Apply(entries[1:])
	if got := peer.compare(last); got != same {
		t.Errorf("the beat %+v compares as %d", last, got)
	}
}
