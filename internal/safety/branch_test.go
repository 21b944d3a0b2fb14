package safety

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// anyBlock returns a block like an honest chain's, whose reach is a little above or below another. Some have one more field.
func anyBlock(random *rand.Rand, near []uint64) *block {
	b := &block{
		Block: api.Block{Number: random.Uint64(), Hash: common.Hash{byte(random.Uint32())}}, Time: random.Uint64(),
		Serial: 1 + random.Uint64N(9), Messages: random.Uint64(), Logs: random.Uint64(), ShownBy: []uint32{random.Uint32N(2)},
		Digested: random.IntN(9) > 0, Shown: random.IntN(9) > 0, Lived: random.IntN(9) > 0,
	}
	if random.IntN(4) > 0 {
		b.Sources = b.Sources.With(random.IntN(3), random.IntN(999))
	}
	switch b.Reach = slices.Clone(near); random.IntN(12) {
	case 0:
		b.Reach = b.Reach[:random.IntN(len(near))]
	case 1:
		b.Reach[0]--
	case 2, 3:
		makeNonZero(reflect.ValueOf(b).Elem().Field(random.IntN(reflect.TypeFor[block]().NumField())))
	}
	return b
}

func TestABranchGivesBackTheBlocksThatItWasGiven(t *testing.T) {
	random, heights := rand.New(rand.NewPCG(1, 1)), []uint64{1, 1 << 40, 1<<63 - 1}
	want := []*block{anyBlock(random, heights)}
	got, packed := newBranch(want[0]), 0
	for step := range 1500 {
		earlier, wantEarlier := got, want
		heights[random.IntN(len(heights))] += random.Uint64N(64)
		switch b, k := anyBlock(random, heights), random.IntN(len(want)); {
		case step%300 == 299:
			to := k + 1 + random.IntN(len(want)-k)
			got, want = got.Slice(k, to), want[k:to]
		case step%100 == 99:
			got, want = got.Slice(k/9, len(want)-k/9), want[k/9:len(want)-k/9]
		case step%4 == 0:
			got, want = got.Set(k, b), slices.Concat(want[:k], []*block{b}, want[k+1:])
		default:
			got, want = got.Append(b), append(slices.Clip(want), b)
		}
		if step%25 == 24 {
			packed += sameBlocks(t, got, want)
			sameBlocks(t, earlier, wantEarlier)
		}
	}
	if packed == 0 {
		t.Error("no block was packed")
	}
}

// sameBlocks reads a branch in every way, and counts its packed blocks.
func sameBlocks(t *testing.T, l *branch, want []*block) (packed int) {
	t.Helper()
	size := 0
	restored, err := restoreBranch(l.save())
	if err != nil || !bytes.Equal(l.save(), mustRLP(want)) {
		t.Fatalf("it is saved as other blocks: %v", err)
	}
	for k, b := range want {
		read := func(s slot) []any {
			r, cut := s.reach(), make(Cut, 3)
			r.raise(cut)
			return []any{
				s.id(), s.time(), s.serial(), s.messages(), s.logs(), s.shown(), s.complete(), s.digested(), len(s.waits()),
				s.fate() == nil, string(s.sources()), cut, r.escapes(cut), r.escapes(Cut{cut[0], 0, 0}), mustRLP(s.block()),
			}
		}
		if got, want := read(l.slot(k)), read(slot{whole: b}); !reflect.DeepEqual(got, want) {
			t.Fatalf("block %d has %v, and not %v", k, got, want)
		}
		if got := restored.slot(k); got.id() != b.Block || !slices.Equal(got.block().Reach, b.Reach) {
			t.Fatalf("block %d is restored as %+v", k, got.block())
		}
		if size += l.slot(k).bytes(); l.slot(k).packed != nil {
			packed++
		}
	}
	if l.bytes() != size {
		t.Fatalf("it counts %d bytes, and its blocks have %d", l.bytes(), size)
	}
	return packed
}
