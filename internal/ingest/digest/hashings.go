package digest

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
)

// Each validator remembers what came of the blocks that it has hashed itself, and tells any peer that asks.
// So however many validators want a second hashing of a block, it is read only once more.

const (
	// Both paths take a [question] in RLP. The first gives [knowledge], and reads no block. The second gives a [hashing].
	knowledgePath, hashingPath = "/digest/knowledge", "/digest/hashing"
	// hashingsKept covers half a minute of 120 chains with five blocks a second.
	hashingsKept = 1 << 14
	// forSecondHashing is the purpose of such a reading.
	forSecondHashing = "second_hashing"
)

// hashing is what one validator has made of a block's receipts.
type hashing struct {
	// Time and Sum are as in a [reading].
	Time uint64
	Sum  common.Hash
	// Fingerprints is [logindex.Index.SumOf]. It is zero from a validator of 12f1ce31, which gives only a reading.
	Fingerprints uint64
	// Reach has, by the index of each chain, the highest block that the block's messages name. Only an order that
	// expects no sum is sure to get it.
	Reach []uint64
	// repeated is set if this validator's hashing before it gave just the same. It is not sent.
	repeated bool
}

func (h hashing) alike(other hashing) bool {
	sameFingerprints := h.Fingerprints == other.Fingerprints || min(h.Fingerprints, other.Fingerprints) == 0
	return h.Time == other.Time && h.Sum == other.Sum && sameFingerprints
}

// knowledge is what a validator can say of a block without reading it.
type knowledge struct {
	// Own is its own hashing, without the reach. It is zero if it remembers none.
	Own hashing
	// Corroborated, unless zero, is the sum of its copy, which two validators have hashed alike.
	Corroborated uint64
}

// order asks for a validator's hashing of a block. One that it remembers will do, unless that is not the one expected.
type order struct {
	question
	// expected is a [hashing.Fingerprints], or zero for any.
	expected uint64
	// class is its place among the validator's work.
	class bulk.Class
	// again is for a validator that must stand in for another. Only a hashing that it has repeated will then do.
	again bool
}

func blockQuestion(chain int, b api.Block) question { return question{Chain: uint32(chain), Block: b} }

// remember keeps a hashing that this validator has made.
func (d *Digester) remember(chain int, b logindex.Block, logs *ethrpc.Logs, fingerprints uint64) hashing {
	state := d.Replica.Load().State
	h := hashing{Time: b.Time, Sum: sumOf(logs), Fingerprints: fingerprints}
	if !logs.OnlyHashes {
		h.Reach = make([]uint64, len(state.Network().Chains))
	}
	for k := range logs.Consumed {
		if i, known := state.IndexOf(logs.Consumed[k].ChainID); known {
			h.Reach[i] = max(h.Reach[i], logs.Consumed[k].BlockNumber)
		}
	}
	q := blockQuestion(chain, api.Block{Number: b.Number, Hash: b.Hash})
	before, known := d.hashings.Get(q)
	h.repeated = known && before.alike(h) && (logs.OnlyHashes || slices.Equal(before.Reach, h.Reach))
	d.hashings.Add(q, h)
	return h
}

// rememberReading is [Digester.remember] for logs that are not to go into the index.
func (d *Digester) rememberReading(chain int, header ethrpc.Header, logs *ethrpc.Logs) hashing {
	b := indexBlock(d.Replica.Load().Chain(chain), header)
	return d.remember(chain, b, logs, d.Logs.Index.SumOf(b, logs.Hashes))
}

// expecting returns a chain's source for a second hashing. Every block has one, so the agent must spare the nodes that too.
// The first hashing verified the receipts. So those that give just its sum, unless that is zero, are not verified again.
func (d *Digester) expecting(chain int, sum uint64) Source {
	source, hasAgent := d.Chains()[chain].Source.(ethrpc.AgentFirst)
	if !hasAgent || sum == 0 {
		return d.Chains()[chain].Source
	}
	source.Expected = func(header ethrpc.Header, hashes []common.Hash) bool {
		markFlips(&ethrpc.Logs{Hashes: hashes})
		return d.Logs.Index.SumOf(indexBlock(d.Replica.Load().Chain(chain), header), hashes) == sum
	}
	return source
}

// ownHashing fills an order. If this validator's nodes fail, it reads the copy of one of some peers.
func (d *Digester) ownHashing(ctx context.Context, o order, peers []string) (hashing, error) {
	q := blockQuestion(int(o.Chain), o.Block)
	kept := func() (hashing, bool) {
		h, known := d.hashings.Get(q)
		fits := h.Fingerprints == o.expected
		if o.expected == 0 {
			fits = len(h.Reach) == len(d.Replica.Load().Network().Chains)
		}
		return h, known && fits && (h.repeated || !o.again)
	}
	endTurn := func() {}
	if _, known := kept(); !known {
		ctx, endTurn = bulk.Admit(bulk.WithPass(ctx, func() bool { return d.isSpared(int(o.Chain)) }), o.class)
	}
	defer endTurn()
	if _, known := kept(); !known && o.class != bulk.Published && d.hasFallen(q) {
		return hashing{}, errFallen // It fell while it waited, in the rollback that has made the burst.
	}
	for {
		if h, known := kept(); known {
			return h, nil
		}
		done := make(chan struct{})
		other, underWay := d.rehashing.LoadOrStore(q, done)
		if !underWay {
			defer close(done)
			defer d.rehashing.Delete(q)
			break
		}
		endTurn()
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return hashing{}, ctx.Err()
		}
	}
	err := d.readForPeer(ctx, request{question: q, expected: o.expected, purpose: forSecondHashing}, peers, func(reading) {})
	h, _ := d.hashings.Get(q)
	return h, err
}

func (d *Digester) hasFallen(q question) bool {
	c := d.Replica.Load().Chain(int(q.Chain))
	return !c.IsLive(q.Block) && (c.Has(q.Block) || c.IsGone(q.Block))
}

// peerHashing has a peer fill an order.
func (d *Digester) peerHashing(ctx context.Context, o order, addr string) (h hashing, err error) {
	query := url.Values{"expected": {strconv.FormatUint(o.expected, 10)}, "class": {strconv.Itoa(int(o.class))}}
	err = d.post(ctx, addr, hashingPath, query, o.question, func(reply io.Reader) error { return readMessage(reply, &h) })
	if !errors.Is(err, errUnknownPath) {
		return h, err
	}
	r, err := d.peerReading(ctx, request{question: o.question}, []string{addr})
	h = hashing{Time: r.Time, Sum: r.Sum}
	if i, known := d.Replica.Load().IndexOf(r.Consumed.ChainID); known {
		h.Reach = append(make([]uint64, i), r.Consumed.BlockNumber) // It tells only of the log that was asked about.
	}
	return h, err
}

func (d *Digester) serveHashing(w http.ResponseWriter, from *http.Request) {
	expected, _ := strconv.ParseUint(from.URL.Query().Get("expected"), 10, 64) // The asker compares for itself.
	class, _ := strconv.ParseUint(from.URL.Query().Get("class"), 10, 8)
	d.answer(w, from, func(ctx context.Context, r request) error {
		o := order{question: r.question, expected: expected, class: min(bulk.Class(class), bulk.Spare)}
		h, err := d.ownHashing(ctx, o, d.asker(from))
		if err == nil {
			_ = rlp.Encode(w, &h) // The asker notices a short body.
		}
		return err
	})
}

func (d *Digester) serveKnowledge(w http.ResponseWriter, from *http.Request) {
	d.answer(w, from, func(_ context.Context, r request) error {
		var k knowledge
		k.Own, _ = d.hashings.Get(r.question)
		k.Own.Reach = nil
		if c := d.Replica.Load().Chain(int(r.Chain)); d.ledger.has(c, r.Block) {
			k.Corroborated = d.Logs.Index.HeldSum(c.ID(), r.Block)
		}
		return rlp.Encode(w, &k)
	})
}

// asker returns the address of the peer that sent a request, if it is a member.
func (d *Digester) asker(from *http.Request) []string {
	return d.addressOf(from.URL.Query().Get("asker"))
}

func (d *Digester) addressOf(name string) (addr []string) {
	for _, member := range d.Health.Members() {
		if member.Name == name {
			addr = append(addr, member.Peer)
		}
	}
	return slices.Clip(addr)
}
