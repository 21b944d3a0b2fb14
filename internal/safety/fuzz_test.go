package safety_test

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"pgregory.net/rapid"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/safety"
)

// busyScript has blocks at every level, and some that are waiting, invalid, gone or only posted.
func busyScript(t reporter) *script {
	s := newScript(t, 3)
	s.run("block B2 A2.0", "block B3 A3.0", "block C3 A4.0 B2.0", "block C2 B2.0",
		"see A3 B3 C3", "post A1 B1 C1", "finalize S1", "post A2 B2", "head A2", "post A3'", "head C4", "post C2'", "omit B3'", "announce C5..C6", "void B4", "halt drill")
	return s
}

// survives applies any record at all. The core must not panic, break an
// invariant or touch the state that it began with, and must still answer.
func survives(t reporter, state *safety.State, record safety.Record) *safety.State {
	before := state.Checkpoint()
	next, err := state.Apply(record)
	known := errors.Is(err, safety.ErrInvalidRecord) || errors.Is(err, safety.ErrStale) || errors.Is(err, safety.ErrNoNews)
	if !bytes.Equal(state.Checkpoint(), before) || err != nil && (next != state || !known) {
		t.Fatalf("%+v changed the old state, or was refused oddly: %v", record, err)
	}
	if err != nil {
		return state
	}
	observed := make([]safety.Observation, len(next.Network().Chains))
	for i := range observed {
		c := next.Chain(i)
		observed[i] = safety.Observation{Through: c.Top()}
		for n := c.Height(api.Finalized); n <= c.Top(); n++ {
			next.Exposure(i, n)
			for _, b := range append(c.Gone(n), c.At(n).Block) {
				next.Explain(i, b)
			}
		}
	}
	next.Vouch(observed)
	after := next.Checkpoint()
	if restored, err := safety.Restore(after); err != nil || !bytes.Equal(restored.Checkpoint(), after) {
		t.Fatalf("the state after %+v cannot be restored: %v", record, err)
	}
	return next
}

func FuzzDecodeAndApply(f *testing.F) {
	s := busyScript(f)
	for _, o := range append(invalidRecords(s.harness, 2),
		s.observeHead(s.block("A4")), s.observeLogs(s.block("C4"), skipNone), s.observeLogs(s.block("C3"), skipNone),
		s.observeSettlement(s.block("S1"), s.block("S1")), s.observeNewChain(s.block("D0")), s.observeChain(s.block("C2'")),
		s.observeChain(s.block("A2'")), s.observeRollback(s.block("C3")), s.observeMisplaced(s.block("A3'")), s.observePosting(1),
		s.observeSilence(0, true, false), s.observeReadmit(0), s.observeVoid(s.block("B2")), s.observeRestored(), s.observeConfirmation()) {
		f.Add(safety.Encode(o.record))
	}
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := safety.Decode(data)
		if err == nil {
			survives(t, s.state, record)
		} else if !errors.Is(err, format.ErrLater) {
			t.Fatalf("decoding: %v", err)
		}
	})
}

// TestSurvivesLies applies runs of records that name real blocks, and so get
// past the first checks, but describe what no chain could have done.
func TestSurvivesLies(t *testing.T) {
	t.Parallel()
	start, taken := busyScript(t).state, 0
	rapid.Check(t, func(t *rapid.T) {
		state := start
		for range 40 {
			next := survives(t, state, liar{t, state}.record())
			if next != state {
				taken++
			}
			state = next
		}
	})
	if taken < 400 {
		t.Errorf("only %d records were taken", taken)
	}
}

type liar struct {
	t     *rapid.T
	state *safety.State
}

func (l liar) pick(n uint64) uint64 { return pick(l.t, n) }
func (l liar) chain() uint32        { return uint32(l.pick(3)) }
func (l liar) hash() common.Hash    { return common.Hash{byte(l.pick(3))} }

func several[T any](l liar, one func() T) (items []T) {
	for range l.pick(4) {
		items = append(items, one())
	}
	return items
}

// block returns a block of a chain's branch, or now and then any other.
func (l liar) block(chain uint32) safety.Block {
	c := l.state.Chain(int(chain))
	b := c.At(c.Top() - l.pick(min(c.Top()-c.Height(api.Finalized)+1, 4)))
	switch l.pick(12) {
	case 1, 2:
		b.Hash = l.hash()
	case 3:
		b.Number = [...]uint64{0, b.Number - 1, b.Number + 1, math.MaxUint64}[l.pick(4)]
	}
	return b
}

func (l liar) record() safety.Record {
	if confirmation := l.state.Confirmation(); confirmation != nil && l.pick(2) == 0 {
		return confirmation
	}
	chain := l.chain()
	b := l.block(chain)
	c, basis := l.state.Chain(int(chain)), l.state.Basis(int(chain))
	switch l.pick(17) {
	case 4:
		if l.pick(2) == 1 {
			return &safety.Announce{Chain: chain, First: b.Block, Last: l.block(chain).Block, Number: uint64(l.pick(16)), Unsent: b.Number%2 == 0}
		}
		return &safety.Rewind{Chain: chain, First: b.Block, Last: l.block(chain).Block}
	case 5:
		return &safety.Abandon{Chain: chain, Basis: basis, Last: b.Block, Force: l.pick(4) == 1, Retire: l.pick(8) == 1}
	case 6:
		in, skip, _ := c.Unread()
		return &safety.Postings{Chain: chain, In: in, Skipped: skip, Batches: several(l, func() safety.Batch { return l.batch(chain) }), More: l.pick(3) == 1}
	case 7:
		conflict, _ := c.Conflict()
		return &safety.Fall{Chain: chain, Settlement: basis.Settlement, First: b.Block, Posted: [...]api.Block{{}, conflict, b.Block}[l.pick(3)], Newest: l.state.Newest()}
	case 9:
		return &safety.SendBack{Head: *l.head(chain, b), Settlement: basis.Settlement, RebuildOn: c.At(c.Posted()).Block}
	case 10:
		conflict, _ := c.Conflict()
		return &safety.Misplaced{Chain: chain, Block: [...]api.Block{b.Block, conflict}[l.pick(2)], Parent: l.block(chain).Hash}
	case 11:
		return l.decree(chain, b)
	case 0, 1:
		return l.head(chain, b)
	case 8:
		return &safety.Findings{Heads: several(l, func() safety.Head {
			chain := l.chain()
			return *l.head(chain, l.block(chain))
		})}
	case 2:
		source := l.chain()
		basis, lost := [...]*safety.Basis{nil, new(l.state.Basis(int(source)))}, [...]api.Block{{}, l.block(source).Block}
		return &safety.Refutation{Chain: chain, Block: b.Block, Source: idOf(int(source)), Basis: basis[l.pick(2)], Lost: lost[l.pick(2)]}
	case 3:
		return l.settlement()
	}
	return l.digest(chain)
}

func (l liar) head(chain uint32, base safety.Block) *safety.Head {
	return &safety.Head{Chain: chain, Revision: l.state.Chain(int(chain)).Revision(), Base: base.Block, Headers: several(l, func() safety.Header {
		base.Time += l.pick(3)
		return safety.Header{Hash: l.hash(), Time: base.Time}
	})}
}

func (l liar) decree(chain uint32, b safety.Block) safety.Record {
	switch notice, _ := l.state.Chain(int(chain)).Abandonment(); {
	case notice > 0:
		return &safety.Readmit{Chain: chain, Notice: notice}
	case l.pick(6) == 1:
		return &safety.Restored{NoticeBase: l.state.LatestNotice() + l.pick(3), KeepThrough: l.pick(3)}
	case l.pick(6) == 1:
		run := l.state.NoticeRun()
		return &safety.Restarted{Leap: 1<<20 - 1 + l.pick(3), Seen: []safety.NoticeRun{{From: run.From, Latest: run.Latest + l.pick(2)}}}
	}
	return &safety.Void{ChainID: idOf(int(chain)), Hash: b.Hash}
}

func (l liar) digest(chain uint32) *safety.Digest {
	c := l.state.Chain(int(chain))
	b := c.At(min(c.Matched()+1+l.pick(2), c.Top()))
	d := &safety.Digest{Chain: chain, Block: b.Block, Time: b.Time, Parent: c.At(max(b.Number-1, c.Height(api.Finalized))).Hash}
	if d.Time == 0 {
		d.Time = l.pick(20)
	}
	d.Links = several(l, func() safety.Link {
		source := l.chain()
		from := l.block(source)
		if from.Time == 0 || from.Time == d.Time {
			d.Edges = append(d.Edges, safety.Edge{Log: uint32(l.pick(3)), Source: source, SourceLog: uint32(l.pick(3)), SourceBlock: from.Number - l.pick(2)})
		}
		return safety.Link{Chain: source, Block: from.Block}
	})
	if l.pick(4) == 1 {
		d.Waits = several(l, func() safety.Wait { return safety.Wait{Chain: l.chain(), Number: l.block(chain).Number} })
	}
	return d
}

func (l liar) settlement() *safety.Settlement {
	head, finalized, revision := l.state.SettlementHeads()
	anyBlock := func() api.Block {
		return l.state.SettlementAt(head.Number - l.pick(min(head.Number-finalized.Number+1, 2)))
	}
	replaces := [...]api.Block{{}, head}[l.pick(2)]
	return &safety.Settlement{Revision: revision, Base: anyBlock(), Replaces: replaces, Finalized: anyBlock(), Whole: l.pick(2) == 1, Blocks: several(l, func() safety.SettlementBlock {
		block := safety.SettlementBlock{Hash: l.hash(), Batches: several(l, func() safety.Batch { return l.batch(l.chain()) })}
		if l.pick(8) == 1 {
			block.Omitted = []uint32{l.chain()}
		}
		return block
	})}
}

func (l liar) batch(chain uint32) safety.Batch {
	c := l.state.Chain(int(chain))
	batch := safety.Batch{Chain: chain, First: c.Posted() + 1, Parent: c.At(c.Posted()).Hash}
	for n := batch.First; l.pick(4) > 0; n++ {
		if n <= c.Top() && l.pick(4) > 0 {
			batch.Hashes = append(batch.Hashes, c.At(n).Hash)
		} else {
			batch.Hashes = append(batch.Hashes, l.hash())
		}
	}
	return batch
}
