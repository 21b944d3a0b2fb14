package check

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

// walk is a scene in which things happen at random.
type walk struct {
	*scene
	*rand.Rand
	// blocks has all that each chain has built, and silent the sources whose nodes do not answer.
	blocks [][]*testBlock
	silent map[int]bool
}

func newWalk(t *testing.T, seed uint64) *walk {
	w := &walk{scene: newScene(t, 3).withThreeNodes(), Rand: rand.New(rand.NewPCG(seed, 0))}
	for _, anchor := range w.heads {
		w.blocks = append(w.blocks, []*testBlock{anchor})
	}
	return w
}

// try applies a record, unless the core refuses it.
func (w *walk) try(record safety.Record) {
	if next, err := w.state.Apply(record); err == nil {
		w.state = next
	}
	for i := range w.heads {
		for !w.state.Chain(i).IsLive(w.heads[i].Block()) {
			w.heads[i] = w.heads[i].parent
		}
	}
}

func (w *walk) recent(i, among int) *testBlock {
	return w.blocks[i][len(w.blocks[i])-1-w.IntN(min(among, len(w.blocks[i])))]
}

func (w *walk) build(i int) {
	b, c := w.child(w.heads[i]), w.state.Chain(i)
	w.blocks[i], w.heads[i] = append(w.blocks[i], b), b
	w.try(&safety.Head{Chain: uint32(i), Revision: c.Revision(), Base: b.parent.Block(), Headers: []safety.Header{{Hash: b.Hash, Time: b.Time}}})
	if w.IntN(10) > 0 {
		w.index(i, b, 3)
	}
}

func (w *walk) digest(i int) {
	for b := w.heads[i]; b.Number > w.state.Chain(i).Matched(); b = b.parent {
		digest := digestOf(i, b)
		if source := w.IntN(len(w.heads)); source != i && w.heads[source].Number > w.state.Chain(source).Height(api.Finalized) {
			digest.Messages, digest.Links = 1, []safety.Link{{Chain: uint32(source), Block: w.heads[source].Block()}}
		} else if other := (i + 1) % len(w.heads); b == w.heads[i] {
			digest.Messages, digest.Waits = 1, []safety.Wait{{Chain: uint32(other), Number: w.heads[other].Number + 8}}
		}
		w.try(digest)
	}
}

// poll has some nodes answer, mostly with the agreed head.
func (w *walk) poll() {
	for source := verdict.OfSettlement; source < len(w.heads); source++ {
		for node := range 3 {
			switch {
			case w.silent[source] || w.IntN(4) == 0:
			case source == verdict.OfSettlement:
				w.reads(source, node, w.settlement)
			case w.IntN(8) == 0 && w.heads[source].Number > w.state.Chain(source).Posted():
				w.reads(source, node, w.child(w.heads[source].parent))
			default:
				w.reads(source, node, w.heads[source])
			}
		}
	}
}

func (w *walk) step() {
	i := w.IntN(len(w.heads))
	head := w.heads[i].Block()
	switch draw := w.IntN(100); {
	case draw < 25:
		w.now = w.now.Add(time.Duration(w.ExpFloat64() * float64(200*time.Millisecond)))
	case draw < 50:
		w.poll()
	case draw < 66:
		w.build(i)
	case draw < 86:
		w.digest(i)
	case draw < 90:
		w.silent = map[int]bool{w.IntN(2*len(w.heads)) - 1: true}
	case draw < 93:
		w.post(w.IntN(3) == 0, w.Perm(len(w.heads))[w.IntN(2):]...)
		c := w.state.Chain(i)
		final := c.At(c.Height(api.Finalized))
		w.logs.Index.MarkFinal(c.ID(), final.Number, final.Hash)
	case draw < 95:
		w.try(&safety.Rewind{Chain: uint32(i), First: head, Last: head})
	case draw < 96:
		w.try(&safety.Announce{Chain: uint32(i), First: head, Last: head, Newest: w.state.Newest()})
	case len(w.state.HaltsInForce()) > 0:
		w.try(&safety.Resume{Halt: uint64(w.state.HaltsInForce()[0].Number)})
	case draw < 97:
		w.try(&safety.Halt{Key: fmt.Sprint(w.Uint64()), ChainID: chainID(i)})
	}
}

func (w *walk) question() Question {
	q := Question{MinLevel: api.Levels[w.IntN(1+w.IntN(4))], Posted: w.IntN(10) == 0}
	q.Executing = api.Executing{ChainID: chainID(w.IntN(len(w.heads))), Timestamp: hexutil.Uint64(w.now.Unix())}
	for range 1 + w.IntN(8)/7*w.IntN(4) {
		i := w.IntN(len(w.heads))
		claim := claimOf(i, w.recent(i, 1<<w.IntN(8)), w.IntN(3))
		switch w.IntN(40) {
		case 0:
			claim.Checksum[w.IntN(32)]++
		case 1:
			claim.Timestamp--
		case 2:
			claim.LogIndex += 1 << w.IntN(6)
		case 3:
			claim.BlockNumber += 64 // It shares a row with the real one.
		case 4:
			claim.ChainID = chainID(i + 1)
		}
		q.Claims = append(q.Claims, claim)
	}
	return q
}

// One table lives through a whole walk. Questions arrive out of order, and some are decided on the state before.
// Some are decided again at later steps, as held checks are.
func TestTheTableChangesNoAnswer(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(6) {
		w := newWalk(t, seed)
		var tables match.Tables
		var held []record
		var reasons reasons
		for step := range 1000 {
			before := w.state
			w.step()
			blank := *w.evidence(new(Supports))
			if blank.Arrived = w.now.Add(-time.Duration(w.IntN(4)/3*w.IntN(300)) * time.Millisecond); w.IntN(10) == 0 {
				blank.State = before
			}
			questions := make([]Question, 1+w.IntN(1<<w.IntN(8)))
			for k := range questions {
				questions[k] = w.question()
			}
			b := Batch{Questions: questions}
			for _, q := range questions {
				b.foundIn = append(b.foundIn, make([]common.Hash, len(q.Claims))...)
			}
			for _, r := range held[max(0, len(held)-20):] {
				reasons.decode(r, &b)
			}
			questions = b.Questions
			quick := blank
			hits := quick.lookUp(&tables, questions, b.foundIn, nil)
			held = append(held, reasons.encode(nil, &questions[0], hits, new(wait)))
			for _, q := range questions {
				plain := blank
				quick.Wanted = nil
				got, want := quick.check(&q, hits), plain.Check(&q)
				if got != want || !slices.Equal(quick.Wanted, plain.Wanted) || quick.holdUp != plain.holdUp {
					t.Fatalf("seed %d, step %d: %+v gets %+v, wanting %v, and not %+v, wanting %v", seed, step, q, got, quick.Wanted, want, plain.Wanted)
				}
				requireSameSource(t, &plain, &q.Claims[0], &hits[0])
				seen[fmt.Sprint(hits[0].Found, hits[0].Found && plain.support().surelyStands(&hits[0]), " ", cmp.Or(string(want.Reason), want.Level.String()))]++
				hits = hits[len(q.Claims):]
			}
		}
	}
	for _, kind := range []string{
		"true true local-unsafe", "true true cross-unsafe", "true false cross-unsafe", "true false cross-safe", "true false finalized",
		"true true unconfirmed", "true false unconfirmed", "true true not-seen", "true true halted", "true true below-level",
		"false false finalized", "false false rolled-back", "false false no-such-log", "false false not-indexed",
	} {
		if seen[kind] < 20 {
			t.Errorf("too few checks were found, stood and were answered as in %q: %v", kind, seen)
		}
	}
}

func TestTheTableAddsNothingToABlocksAllowance(t *testing.T) {
	s, tables, supports := newScene(t, 1), new(match.Tables), new(Supports)
	b := s.publish(0)
	s.apply(digestOf(0, b))
	s.index(0, b, 1)
	s.allShowHeads()
	q := Question{Claims: []message.Claim{claimOf(0, b, 0)}, Executing: api.Executing{Timestamp: hexutil.Uint64(b.Time)}}
	for age := time.Duration(0); age < 2*verdict.BlockAllowance; age += 7 * time.Millisecond {
		s.now = epoch.Add(age)
		e := s.evidence(supports)
		answer := e.check(&q, e.lookUp(tables, []Question{q}, nil, nil))
		if (answer.Verdict == api.Valid) != (age <= verdict.BlockAllowance) {
			t.Fatalf("%v after the node was asked, it says %+v", age, answer)
		}
	}
}

func TestKeptObservationsAreThoseOfThePlainRule(t *testing.T) {
	kept, repeated, ending, standing := 0, 0, 0, 0
	for seed := range uint64(8) {
		w := newWalk(t, seed)
		var h heard
		for step := range 1000 {
			w.step()
			for range w.IntN(8) {
				w.now = w.now.Add(time.Duration(w.IntN(60_000)) * time.Microsecond)
				nodes := w.nodes[0]
				if w.IntN(2) == 0 {
					w.reads(0, w.IntN(3), w.heads[0])
				}
				got := h.observe(w.state, w.nodes, w.now)
				if want, _ := verdict.Observed(w.state, w.nodes, w.now); !slices.Equal(got.observed, want) {
					t.Fatalf("seed %d, step %d: it has %v, and not %v", seed, step, got.observed, want)
				}
				for i, below := range got.standsBelow {
					c := w.state.Chain(i)
					for n := c.Height(api.Finalized); n < below; n++ {
						if standing++; !w.evidence(nil).confirmed(i, verdict.Finding{Block: c.At(n)}, verdict.BlockAllowance) {
							t.Fatalf("seed %d, step %d: block %d of chain %d does not stand", seed, step, n, i)
						}
					}
				}
				switch o := &h.chains[0]; {
				case o.until.Equal(o.from):
					ending++
				case o.from.Before(w.now) && nodes != w.nodes[0]:
					repeated++
				case o.from.Before(w.now):
					kept++
				}
			}
		}
	}
	if min(kept, repeated, standing) < 1000 || ending == 0 {
		t.Errorf("only %d were kept, and %d through a reply; %d were about to end, and %d stood", kept, repeated, ending, standing)
	}
}

// requireSameSource holds a hit to what the digester needs of it.
func requireSameSource(t *testing.T, e *Evidence, claim *message.Claim, hit *match.Hit) {
	if !hit.Found {
		return
	}
	c := e.State.Chain(hit.Chain)
	f := e.Logs.Compare(c, *claim)
	if c.ID() != claim.ChainID || f.Outcome != verdict.Found || f.Block.Block != hit.Block || f.Block.Level != hit.Level {
		t.Fatalf("the table has %+v for %+v", hit, f)
	}
}

// BenchmarkDecide decides valid checks of one message, 256 at a time, among 4 million logs in each chain's last three blocks.
func BenchmarkDecide(b *testing.B) {
	const logs, batch = 4_000_000, 256
	for _, chains := range []int{12, 120} {
		s := newScene(b, chains).withThreeNodes()
		s.allShowHeads()
		var claims []message.Claim
		for range 3 {
			for i := range chains {
				block := s.publish(i)
				s.apply(digestOf(i, block))
				s.index(i, block, logs/3/chains)
				for log := 0; log < logs/3/chains; log += 4 {
					claims = append(claims, claimOf(i, block, log))
				}
			}
			s.allShowHeads()
		}
		rand.Shuffle(len(claims), func(j, k int) { claims[j], claims[k] = claims[k], claims[j] })
		some := make([]Question, batch)
		for k := range some {
			some[k].MinLevel = api.CrossUnsafe
			some[k].Executing = api.Executing{ChainID: chainID(rand.N(chains)), Timestamp: hexutil.Uint64(s.now.Unix())}
		}
		for _, variant := range []string{"table=false", "table=true", "routes"} {
			withTable := variant != "table=false"
			if variant == "routes" {
				s.apply(&safety.SetRoute{MinLevel: api.CrossUnsafe})
			}
			b.Run(fmt.Sprintf("chains=%d/%s", chains, variant), func(b *testing.B) {
				tables, supports, hits := new(match.Tables), new(Supports), make([]match.Hit, batch)
				for first := 0; b.Loop(); first = (first + batch) % (len(claims) - batch) {
					for k := range some {
						some[k].Claims = claims[first+k:][:1]
					}
					e := s.evidence(supports)
					if withTable {
						hits = e.lookUp(tables, some, nil, hits[:0])
					}
					for k := range some {
						if answer := e.check(&some[k], hits[k:]); answer.Verdict != api.Valid {
							b.Fatal(answer)
						}
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batch), "ns/message")
			})
		}
	}
}
