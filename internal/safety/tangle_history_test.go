package safety

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// tangleHistory draws records that make tangles, and all else that can befall their blocks.
type tangleHistory struct {
	*testing.T
	random *rand.Rand
	s      *State
	hashes uint64
	// fallen has each chain's last branch to have been rolled back.
	fallen map[int]*Head
	// met counts what has happened, over all histories.
	met map[string]int
}

func TestTanglesThatFallReturnAndAreRestoredHaveWhatAPlainSearchFinds(t *testing.T) {
	t.Parallel()
	met := map[string]int{}
	for seed := range uint64(tangleSeeds) {
		h := &tangleHistory{T: t, random: rand.New(rand.NewPCG(seed, 1)), fallen: map[int]*Head{}, met: met}
		h.s = ofOneTimestamp(t, 2+h.random.Uint32N(3), 8)
		for k := 0; k < 400 && !t.Failed(); k++ {
			h.apply(h.someRecord())
		}
		if t.Failed() {
			t.Fatalf("that was seed %d", seed)
		}
	}
	for _, event := range []string{"cycle", "stuck", "finalized", "return", "checkpoint", "*safety.Fall", "*safety.Restored", "*safety.AddChain"} {
		if met[event] < tangleSeeds/2 {
			t.Errorf("%s came only %d times", event, met[event])
		}
	}
}

const tangleSeeds = 20

func (h *tangleHistory) hash() (hash common.Hash) {
	h.hashes++
	binary.BigEndian.PutUint64(hash[8:], h.hashes)
	return hash
}

func (h *tangleHistory) someRecord() Record {
	i := h.random.IntN(len(h.s.chains))
	c := &h.s.chains[i]
	switch draw := h.random.IntN(200); {
	case h.s.unconfirmed:
		return h.s.Confirmation()
	case draw < 1:
		return &Restored{NoticeBase: h.s.LatestNotice() + 100}
	case draw < 2:
		id := message.ChainIDFromUint64(uint64(len(h.s.chains)) + 1)
		return &AddChain{ChainSpec: ChainSpec{ID: id, Anchor: api.Block{Hash: h.hash()}}, Through: h.s.settlement.head()}
	case draw < 6 && c.live() > c.Posted:
		return h.fall(i)
	case draw < 16:
		return h.settlement(i)
	case draw < 40 || c.Stale || c.Matched == c.live():
		return h.head(i)
	}
	return h.digest(i)
}

func (h *tangleHistory) fall(i int) Record {
	c := &h.s.chains[i]
	first := c.Posted + 1 + h.random.Uint64N(c.live()-c.Posted)
	h.fallen[i] = &Head{Chain: uint32(i), Base: c.at(first - 1).Block}
	for n := first; n <= c.live(); n++ {
		h.fallen[i].Headers = append(h.fallen[i].Headers, Header{Hash: c.at(n).Hash, Time: c.at(n).Time})
	}
	return &Fall{Chain: uint32(i), Settlement: h.s.settlement.revision, First: c.at(first).Block, Newest: h.s.Newest()}
}

func (h *tangleHistory) head(i int) Record {
	c := &h.s.chains[i]
	head, time := &Head{Chain: uint32(i), Base: c.at(c.live()).Block}, max(1, c.at(c.live()).Time)
	if old := h.fallen[i]; old != nil && old.Base == head.Base && h.random.IntN(2) == 0 {
		head, time = old, old.Headers[len(old.Headers)-1].Time
		h.met["return"]++
	}
	delete(h.fallen, i)
	for range 1 + h.random.IntN(3) {
		time += h.random.Uint64N(40) / 39
		head.Headers = append(head.Headers, Header{Hash: h.hash(), Time: time})
	}
	head.Revision = c.Revision
	return head
}

func (h *tangleHistory) settlement(i int) Record {
	c, head := &h.s.chains[i], h.s.settlement.head()
	next := SettlementBlock{Hash: h.hash()}
	if top := min(c.live(), c.Heads[api.CrossUnsafe]+h.random.Uint64N(3)); top > c.Posted {
		batch := Batch{Chain: uint32(i), First: c.Posted + 1, Parent: c.at(c.Posted).Hash}
		for n := batch.First; n <= top; n++ {
			batch.Hashes = append(batch.Hashes, c.at(n).Hash)
		}
		next.Batches = []Batch{batch}
	}
	record := &Settlement{Revision: h.s.settlement.revision, Base: head, Blocks: []SettlementBlock{next}, Whole: h.s.settlement.stale}
	if h.random.IntN(2) == 0 {
		record.Finalized = head
	}
	return record
}

// digest draws one, or a piece of one, whose edges mostly lead to the lowest blocks that may still be on a cycle.
func (h *tangleHistory) digest(i int) Record {
	c := &h.s.chains[i]
	b := c.at(min(c.live(), c.Matched+1+h.random.Uint64N(2)*h.random.Uint64N(6)))
	d := &Digest{Chain: uint32(i), Block: b.Block, Parent: c.at(b.Number - 1).Hash, Time: b.Time, More: h.random.IntN(5) == 0}
	for range h.random.IntN(3) {
		j := h.random.IntN(len(h.s.chains))
		source := &h.s.chains[j]
		from := source.at(min(source.live(), max(source.final()+2, source.Matched+h.random.Uint64N(4))-1))
		if from.Time > b.Time || j == i && h.random.IntN(10) > 0 {
			continue
		}
		if d.Links = append(d.Links, Link{Chain: uint32(j), Block: from.Block}); from.Time == b.Time {
			d.Edges = append(d.Edges, edgeTo(1+h.random.Uint32N(4), uint32(j), from.Number, h.random.Uint32N(3)))
		}
	}
	return d
}

func (h *tangleHistory) apply(record Record) {
	next, err := h.s.Apply(record)
	if err != nil {
		return
	}
	h.met[reflect.TypeOf(record).String()]++
	if d, ok := record.(*Digest); ok {
		h.checkCycles(d, next)
	}
	h.s = next
	h.checkLevels()
	h.checkVouching()
	if h.random.IntN(50) == 0 {
		if h.s, err = Restore(next.Checkpoint()); err != nil {
			h.Fatal(err)
		}
		h.met["checkpoint"]++
	}
}

func (h *tangleHistory) checkCycles(d *Digest, next *State) {
	model := make(tangleModel, len(h.s.chains))
	for i := range model {
		c := &h.s.chains[i]
		model[i] = map[uint64][]Edge{}
		for n := c.final(); n <= c.live(); n++ {
			model[i][n] = c.at(n).Edges
		}
	}
	model[d.Chain][d.Block.Number] = slices.Concat(model[d.Chain][d.Block.Number], d.Edges)
	notices, _ := next.Notices(h.s.LatestNotice())
	notices = slices.DeleteFunc(notices, func(n api.Notice) bool { return len(n.Ring) == 0 })
	if circular := model.onCycle(d.Chain, d.Block.Number); circular != (len(notices) > 0) {
		h.Errorf("that there is a cycle is %t, and the notices are %v", circular, notices)
	}
	for _, notice := range notices {
		h.met["cycle"]++
		for _, b := range notice.Ring {
			if !model.onCycle(uint32(next.indexOf[b.ChainID]), b.Block.Number) {
				h.Errorf("not all of %v are on a cycle", notice.Ring)
			}
		}
	}
}

// plainlyLowered is [State.lower], a block at a time.
func plainlyLowered(s *State, cut Cut) Cut {
	for moved := true; moved; {
		moved = false
		for i := range s.chains {
			for n := s.chains[i].final() + 1; n <= cut[i]; n++ {
				if cut.escape(s.chains[i].at(n).Reach) >= 0 {
					cut[i], moved = n-1, true
				}
			}
		}
	}
	return cut
}

func (h *tangleHistory) checkLevels() {
	s := h.s
	for _, level := range []api.Level{api.CrossUnsafe, api.CrossSafe, api.Finalized} {
		got := s.cutOf(func(c *chain) uint64 { return c.Heads[level] })
		if want := plainlyLowered(s, s.cutOf(func(c *chain) uint64 { return max(c.final(), s.ceiling(c, level)) })); !slices.Equal(got, want) {
			h.Errorf("%v is %v, and not %v", level, got, want)
		}
	}
	if c := &s.chains[0]; c.Matched > c.Heads[api.CrossUnsafe]+2 {
		h.met["stuck"]++
	} else if c.final() > 0 {
		h.met["finalized"]++
	}
}

func (h *tangleHistory) checkVouching() {
	var observed []Observation
	for i := range h.s.chains {
		c := &h.s.chains[i]
		observed = append(observed, Observation{Through: c.live() - min(c.live(), h.random.Uint64N(3)*h.random.Uint64N(6))})
	}
	afresh := h.s.clone()
	clear(afresh.lowered[:])
	if got, want := h.s.Vouch(observed), afresh.Vouch(observed); !slices.Equal(got, want) || !slices.Equal(got, plainlyLowered(h.s, slices.Clone(got))) {
		h.Errorf("it vouches for %v, and afresh for %v", got, want)
	}
}
