package safety

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// ofOneTimestamp gives some chains so many blocks each, with no digests.
func ofOneTimestamp(t *testing.T, chains uint32, blocks uint64) *State {
	network := &Network{Settlement: ChainSpec{ID: message.ChainIDFromUint64(900)}}
	for chain := range chains {
		network.Chains = append(network.Chains, ChainSpec{ID: message.ChainIDFromUint64(uint64(chain) + 1), Anchor: madeUp(chain, 0)})
	}
	s := unaudited(t, new(State), network)
	for chain := range chains {
		s = unaudited(t, s, headOf(s, chain, blocks))
	}
	return s
}

func edgeTo(log, source uint32, block uint64, sourceLog uint32) Edge {
	return Edge{Log: log, Source: source, SourceBlock: block, SourceLog: sourceLog}
}

// consuming returns the complete digest of a block with some edges.
func consuming(chain uint32, number uint64, edges ...Edge) *Digest {
	d := digestOf(chain, number, nil)
	for _, e := range edges {
		d.Links, d.Edges = append(d.Links, Link{Chain: e.Source, Block: madeUp(e.Source, e.SourceBlock)}), append(d.Edges, e)
	}
	return d
}

// hide makes all but the ends of some chains' first blocks unreadable.
func hide(s *State, blocks uint64, chains ...int) {
	for _, i := range chains {
		for k := 3; k < int(blocks)-3; k++ {
			s.chains[i].branch = s.chains[i].branch.Set(k, nil)
		}
	}
}

// In each block log 0 is consumed, and the later ones consume. So there is no cycle, and yet no block can rise before the last.
func TestNoShapeOfTangleIsReadByADigestThatAddsToIt(t *testing.T) {
	const n = 200
	pair := func(s *State, k uint64, more ...Edge) *State {
		return unaudited(t, s, consuming(0, k, append(more, edgeTo(2, 1, k, 0))...), consuming(1, k, edgeTo(2, 0, k+1, 0)))
	}
	for name, build := range map[string]func(*State) (*State, Record){
		"with edges": func(s *State) (*State, Record) {
			for k := uint64(1); k <= n; k++ {
				s = pair(s, k)
			}
			return s, consuming(0, n+1, edgeTo(2, 1, n+1, 0))
		},
		"behind a block that waits": func(s *State) (*State, Record) {
			for k := uint64(2); k <= n; k++ {
				s = pair(s, k)
			}
			return s, consuming(0, n+1, edgeTo(2, 1, n+1, 0))
		},
		"as a third chain rises under its top": func(s *State) (*State, Record) {
			for k := uint64(1); k < n; k++ {
				s = pair(s, k)
			}
			return pair(s, n, edgeTo(1, 2, 1, 0)), consuming(2, 1)
		},
		"through a block that consumes from all of it": func(s *State) (*State, Record) {
			var edges []Edge
			for k := uint64(1); k <= n; k++ {
				s, edges = pair(s, k), append(edges, edgeTo(uint32(k), 0, k, 5))
			}
			return unaudited(t, s, consuming(2, 1, edges...)), consuming(3, 1, edgeTo(0, 2, 1, n+1))
		},
	} {
		s, record := build(ofOneTimestamp(t, 4, n+1))
		if hide(s, n, 0, 1); readsTheBacklog(t, s, record) || s.LatestNotice() > 0 {
			t.Errorf("%s: the digest read the tangle, of which there are %d notices", name, s.LatestNotice())
		}
	}
}

// Any chain's check at local-unsafe may have to know this.
func TestVouchingDoesNotReadATangleThatCannotRise(t *testing.T) {
	s := unaudited(t, tangled(t, 100), digestOf(2, 1, nil, Wait{Chain: 2, Number: 2}))
	wantVouched(t, s, slices.Repeat([]Observation{{Through: 1000}}, 3), Cut{0, 0, 1})
}

func TestTheDigestThatLetsATangleRiseDoesNotReadIt(t *testing.T) {
	if readsTheBacklog(t, tangled(t, 100), digestOf(0, 101, nil)) {
		t.Error("the digest read the tangle")
	}
}

// The tangle has risen, and then the nodes of one of its chains no longer show its top. Any chain's check may have to know this.
func TestVouchingDoesNotReadATangleWhoseTopIsInDoubt(t *testing.T) {
	const n = 1000
	s := ofOneTimestamp(t, 3, n+1)
	for k := uint64(1); k <= n; k++ {
		s = unaudited(t, s, consuming(0, k, edgeTo(2, 1, k, 0)), consuming(1, k, edgeTo(2, 0, k+1, 0)))
	}
	s = unaudited(t, s, consuming(0, n+1), consuming(2, 1))
	hide(s, n-tangleBlocks-2, 0, 1) // It takes that many steps to know a tangle.
	wantVouched(t, s, []Observation{{Through: n}, {Through: n}, {Through: 1}}, Cut{0, 0, 1})
}

func wantVouched(t *testing.T, s *State, observed []Observation, want Cut) {
	defer func() {
		if recover() != nil {
			t.Error("it read the tangle")
		}
	}()
	if cut := s.Vouch(observed); !slices.Equal(cut, want) {
		t.Errorf("it vouches for %v", cut)
	}
}

// A declared link lapses when its block is posted. An edge that followed it could then outlive its source.
func TestADeclarationHasNoEdges(t *testing.T) {
	d := consuming(0, 1, edgeTo(1, 1, 1, 0))
	d.Declared, d.More = true, true
	if _, err := ofOneTimestamp(t, 2, 1).Apply(d); !errors.Is(err, ErrInvalidRecord) {
		t.Errorf("one with an edge gives %v", err)
	}
}

// tangleModel has the edges of each chain's blocks, by number. It finds cycles and levels in the plainest way.
type tangleModel []map[uint64][]Edge

type chainLog struct {
	chain uint32
	position
}

// circular reports whether a log must come after itself.
func (m tangleModel) circular(start chainLog) bool {
	seen := map[chainLog]bool{}
	var needs func(chainLog) bool
	needs = func(l chainLog) bool {
		if l.chain == start.chain && !l.before(start.position) {
			return true
		} else if seen[l] {
			return false
		}
		seen[l] = true
		for number, edges := range m[l.chain] {
			for _, e := range edges {
				if !l.before(position{number, e.Log}) && needs(chainLog{e.Source, e.source()}) {
					return true
				}
			}
		}
		return false
	}
	return slices.ContainsFunc(m[start.chain][start.block], func(e Edge) bool {
		return e.Log == start.log && needs(chainLog{e.Source, e.source()})
	})
}

func (m tangleModel) onCycle(chain uint32, number uint64) bool {
	return slices.ContainsFunc(m[chain][number], func(e Edge) bool { return m.circular(chainLog{chain, position{number, e.Log}}) })
}

func (m tangleModel) crossUnsafe(s *State) Cut {
	cut := s.cutOf(func(c *chain) uint64 { return c.Matched })
	for moved := true; moved; {
		moved = false
		for i := range m {
			for n := uint64(1); n <= cut[i]; n++ {
				if slices.ContainsFunc(m[i][n], func(e Edge) bool { return e.SourceBlock > cut[e.Source] }) {
					cut[i], moved = n-1, true
				}
			}
		}
	}
	return cut
}

// The histories of the core's model have few blocks of one timestamp, and so the searches there skip little.
func TestLongTanglesHaveTheCyclesAndLevelsThatAPlainSearchFinds(t *testing.T) {
	t.Parallel()
	const blocks, seeds = 14, 150
	cycles, risen := 0, 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		chains := 2 + random.Uint32N(3)
		s, model := ofOneTimestamp(t, chains, blocks), make(tangleModel, chains)
		for i := range model {
			model[i] = map[uint64][]Edge{}
		}
		for range 80 {
			d := someDigest(random, s)
			if d == nil {
				continue
			}
			next, err := s.Apply(d)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			model[d.Chain][d.Block.Number] = d.Edges
			notices, _ := next.Notices(s.LatestNotice())
			if circular := model.onCycle(d.Chain, d.Block.Number); circular != (len(notices) > 0) {
				t.Fatalf("seed %d: that there is a cycle is %t, and the notices are %v", seed, circular, notices)
			}
			for _, notice := range notices {
				if cycles++; slices.ContainsFunc(notice.Ring, func(b api.ChainBlock) bool {
					return !model.onCycle(uint32(next.indexOf[b.ChainID]), b.Block.Number)
				}) {
					t.Fatalf("seed %d: not all of %v are on a cycle", seed, notice.Ring)
				}
			}
			s = rebuilt(t, next, model, blocks)
			got := s.cutOf(func(c *chain) uint64 { return c.Heads[api.CrossUnsafe] })
			if want := model.crossUnsafe(s); !slices.Equal(got, want) {
				t.Fatalf("seed %d: cross-unsafe is %v, and not %v", seed, got, want)
			}
		}
		risen += int(s.chains[0].Heads[api.CrossUnsafe])
	}
	if cycles < seeds || risen < seeds {
		t.Errorf("there were only %d cycles, and %d blocks rose", cycles, risen)
	}
}

// someDigest draws a digest for one of a chain's lowest blocks that have none. It is nil if all have one.
func someDigest(random *rand.Rand, s *State) *Digest {
	chain := random.IntN(len(s.chains))
	c := &s.chains[chain]
	number := c.Matched + 1 + random.Uint64N(2)*random.Uint64N(8)
	for number <= c.live() && c.at(number).Digested {
		number++
	}
	if number > c.live() {
		return nil
	}
	d := &Digest{Chain: uint32(chain), Block: c.at(number).Block, Parent: c.at(number - 1).Hash, Time: 1}
	for range random.IntN(3) {
		j := (chain + 1 + random.IntN(len(s.chains)-1)) % len(s.chains)
		from := s.chains[j].at(min(s.chains[j].live(), max(3, number+random.Uint64N(4))-2))
		d.Links = append(d.Links, Link{Chain: uint32(j), Block: from.Block})
		d.Edges = append(d.Edges, edgeTo(1+random.Uint32N(4), uint32(j), from.Number, random.Uint32N(3)))
	}
	return d
}

// rebuilt has each chain replace its invalid blocks.
func rebuilt(t *testing.T, s *State, model tangleModel, blocks uint64) *State {
	for i := range s.chains {
		c := &s.chains[i]
		head := &Head{Chain: uint32(i), Revision: c.Revision, Base: c.at(c.live()).Block}
		for n := c.live() + 1; n <= blocks; n++ {
			hash := madeUp(uint32(i), n).Hash
			hash[31] = byte(s.LatestNotice())
			head.Headers = append(head.Headers, Header{Hash: hash, Time: 1})
			delete(model[i], n)
		}
		if len(head.Headers) > 0 {
			s = unaudited(t, s, head)
		}
	}
	return s
}
