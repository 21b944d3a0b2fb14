package safety_test

import (
	"bytes"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// realBlock has a hash that commits to its timestamp, unlike the blocks of the other tests.
type realBlock struct {
	api.Block
	time uint64
	rlp  []byte
}

func newRealBlock(number, time uint64) realBlock {
	header := &types.Header{Number: new(big.Int).SetUint64(number), Time: time}
	raw, _ := rlp.EncodeToBytes(header)
	return realBlock{api.Block{Number: number, Hash: header.Hash()}, time, raw}
}

var realAnchor, realFirst = newRealBlock(0, 100), newRealBlock(1, 102)

// proposed applies a record as it comes from a validator: dated, and by way of its bytes.
func proposed(s *safety.State, record safety.Record) (*safety.State, error) {
	decoded, err := safety.Decode(safety.Encode(&safety.Dated{Record: record, UnixMilli: 1}))
	if err != nil {
		return s, err
	}
	return s.Apply(decoded)
}

// onRealAnchors returns two chains whose anchors are configured with a timestamp.
func onRealAnchors(t *testing.T, anchorTime uint64) *safety.State {
	network := new(safety.Network)
	for chain := range 2 {
		network.Chains = append(network.Chains, safety.ChainSpec{ID: idOf(chain), Anchor: realAnchor.Block, AnchorTime: anchorTime})
	}
	return mustApply(t, new(safety.State), network)
}

func headWith(header safety.Header) *safety.Head {
	return &safety.Head{Base: realAnchor.Block, Headers: []safety.Header{header}}
}

func postingOf(hash common.Hash) *safety.Settlement {
	batch := safety.Batch{First: 1, Parent: realAnchor.Hash, Hashes: []common.Hash{hash}}
	return &safety.Settlement{Blocks: []safety.SettlementBlock{{Hash: common.Hash{1}, Batches: []safety.Batch{batch}}}}
}

func TestTimestampIsNeverAgreedWrongWhicheverBitOfAHeadFlips(t *testing.T) {
	start := onRealAnchors(t, realAnchor.time)
	head := headWith(safety.Header{Hash: realFirst.Hash, Time: realFirst.time, RLP: realFirst.rlp})
	sound, taken := safety.Encode(&safety.Dated{Record: head}), 0
	for bit := range 8 * len(sound) {
		data := bytes.Clone(sound)
		data[bit/8] ^= 1 << (bit % 8)
		record, err := safety.Decode(data)
		if err != nil {
			continue
		}
		state, _ := start.Apply(record)
		switch agreed := state.Chain(0).TimeOf(realFirst.Block); agreed {
		case realFirst.time:
			taken++
		case 0:
		default:
			t.Errorf("with bit %d flipped, the agreed timestamp is %d", bit, agreed)
		}
	}
	if taken == 0 {
		t.Error("no record was taken, though the date and the copy of the timestamp do not matter")
	}
}

func TestTimestampNeedsItsHeaderInEveryKindOfRecord(t *testing.T) {
	bare := onRealAnchors(t, realAnchor.time)
	posted, postedRival := mustApply(t, bare, postingOf(realFirst.Hash)), mustApply(t, bare, postingOf(common.Hash{9}))
	for _, raw := range [][]byte{nil, newRealBlock(1, 103).rlp, realFirst.rlp} {
		head := headWith(safety.Header{Hash: realFirst.Hash, Time: realFirst.time, RLP: raw})
		back := &safety.SendBack{Head: *head, RebuildOn: api.Block{Number: 1, Hash: common.Hash{9}}}
		back.Revision, back.Settlement = postedRival.Basis(0).Chain, postedRival.Basis(0).Settlement
		for record, before := range map[safety.Record]*safety.State{
			head: bare,
			back: postedRival,
			&safety.Findings{Heads: []safety.Head{*head}}:                                                      bare,
			&safety.Digest{Block: realFirst.Block, Parent: realAnchor.Hash, Time: realFirst.time, Header: raw}: posted,
		} {
			after, err := proposed(before, record)
			want := bytes.Equal(raw, realFirst.rlp)
			if got := after.Chain(0).TimeOf(realFirst.Block) == realFirst.time; got != want || (err == nil) != want {
				t.Errorf("%T with the right header: %t; the timestamp is agreed: %t; %v", record, want, got, err)
			}
		}
	}
	spoiled := &safety.Digest{Block: realFirst.Block, Parent: realAnchor.Hash, Time: realFirst.time + 1, Header: realFirst.rlp}
	if _, err := proposed(posted, spoiled); !errors.Is(err, safety.ErrInvalidRecord) {
		t.Errorf("a digest that was made with a spoiled timestamp: %v", err)
	}
}

func TestTimestampOfAReturningBlockIsTheOneThatWasAgreed(t *testing.T) {
	state := mustApply(t, onRealAnchors(t, realAnchor.time), headWith(safety.Header{Hash: realFirst.Hash, RLP: realFirst.rlp}))
	state = mustApply(t, state, &safety.Fall{First: realFirst.Block, Newest: state.Newest()})
	again := headWith(safety.Header{Hash: realFirst.Hash, Time: realFirst.time + 1})
	child := newRealBlock(2, 104)
	again.Revision, again.Headers = state.Chain(0).Revision(), append(again.Headers, safety.Header{Hash: child.Hash, RLP: child.rlp})
	state, err := proposed(state, again)
	if c := state.Chain(0); err != nil || !c.IsLive(realFirst.Block) || c.At(1).Time != realFirst.time {
		t.Errorf("it has timestamp %d: %v", c.TimeOf(realFirst.Block), err)
	}
}

func TestTimestampRefutesOnlyOnceAHeaderBearsItOut(t *testing.T) {
	const spoiled = 96
	unread := mustApply(t, onRealAnchors(t, spoiled), headWith(safety.Header{Hash: realFirst.Hash, RLP: realFirst.rlp}))
	if _, err := unread.Apply(&safety.AnchorHeader{Chain: 1, RLP: newRealBlock(0, spoiled).rlp}); !errors.Is(err, safety.ErrInvalidRecord) {
		t.Errorf("another block's header: %v", err)
	}
	read := mustApply(t, unread, &safety.AnchorHeader{Chain: 1, RLP: realAnchor.rlp})
	for name, c := range map[string]struct {
		state   *safety.State
		time    uint64
		refutes bool
	}{
		"the configured one":               {unread, spoiled, false},
		"one that differs from the agreed": {read, spoiled, false},
		"the one that is in the header":    {read, realAnchor.time, true},
	} {
		after, err := c.state.Apply(&safety.Refutation{Block: realFirst.Block, Source: idOf(1), Against: realAnchor.Block, AgainstTime: c.time})
		if after.Chain(0).IsInvalid(realFirst.Block) != c.refutes {
			t.Errorf("%s should refute: %t; %v", name, c.refutes, err)
		}
	}
}
