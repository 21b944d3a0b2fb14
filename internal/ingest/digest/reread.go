package digest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

const (
	// readingPath/CHAIN/NUMBER/HASH/LOG asks a peer for a [reading]. CHAIN is an index.
	readingPath       = "/digest/reading"
	maxPeerReplyBytes = 1 << 10
	// A peer has readingTimeout to give a reading. The next is asked too after readingPatience.
	readingTimeout  = 2 * time.Second
	readingPatience = 700 * time.Millisecond
)

var (
	errNoSecondReading = errors.New("a refutation needs a second reading")
	errMisread         = errors.New("a second reading of the block differs from the first")
	errIndexWrong      = errors.New("a second reading of the source has the log")
)

// reading is what a fresh read of a block's receipts shows, with no help from the log index.
type reading struct {
	Time uint64
	// Sum commits to the hashes of all its logs.
	Sum common.Hash
	// LogHash is that of the log asked about, or zero if there is none. Consumed is zero unless that log consumes a message.
	LogHash  common.Hash
	Consumed ethrpc.Consumed
}

func readingOf(header ethrpc.Header, logs *ethrpc.Logs, index uint32) reading {
	r, sum := reading{Time: header.Time}, sha256.New()
	for i := range logs.Hashes {
		sum.Write(logs.Hashes[i][:])
	}
	sum.Sum(r.Sum[:0])
	if int(index) < len(logs.Hashes) {
		r.LogHash = logs.Hashes[index]
	}
	if k := slices.IndexFunc(logs.Consumed, func(c ethrpc.Consumed) bool { return c.LogIndex == index }); k >= 0 {
		r.Consumed = logs.Consumed[k]
	}
	return r
}

// has reports whether the log that was asked about is the one that a claim names.
func (r reading) has(claim message.Claim) bool {
	return r.Time == claim.Timestamp && r.LogHash != common.Hash{} && claim.Position.Checksum(r.LogHash) == claim.Checksum
}

func (d *Digester) ownReading(ctx context.Context, chain int, b api.Block, index uint32) (reading, error) {
	header, logs, err := d.read(ctx, chain, b)
	if err != nil {
		return reading{}, err
	}
	logsTotal.WithLabelValues("second_reading").Add(float64(len(logs.Hashes)))
	return readingOf(header, logs, index), nil
}

// peerReading returns the reading of whichever other validator gives one in time.
func (d *Digester) peerReading(ctx context.Context, chain int, b api.Block, index uint32) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	peers, path := d.Health.Peers(), fmt.Sprintf("%s/%d/%d/%s/%d", readingPath, chain, b.Number, b.Hash.Hex(), index)
	first := rand.IntN(max(1, len(peers)))
	return hedge.First(ctx, len(peers), readingPatience, func(ctx context.Context, k int, _ func(time.Duration)) (r reading, err error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.Transport.URL(peers[(first+k)%len(peers)], path), nil)
		if err != nil {
			return r, err
		}
		response, err := d.Transport.Client.Do(request)
		if err != nil {
			return r, err
		}
		defer response.Body.Close()
		err = rlp.Decode(io.LimitReader(response.Body, maxPeerReplyBytes), &r) // A refusal has no body.
		return r, err
	})
}

func (d *Digester) serveReading(w http.ResponseWriter, r *http.Request) {
	number, numberErr := strconv.ParseUint(r.PathValue("number"), 10, 64)
	b := api.Block{Number: number}
	chain, chainErr := strconv.ParseUint(r.PathValue("chain"), 10, 31)
	index, indexErr := strconv.ParseUint(r.PathValue("log"), 10, 32)
	if errors.Join(numberErr, chainErr, indexErr, b.Hash.UnmarshalText([]byte(r.PathValue("hash")))) != nil || int(chain) >= len(d.Chains()) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	// The asker's cascade waits for this, so one that hears none of the nodes says so at once.
	if !d.Chains()[chain].Watcher.Nodes().Answering(time.Now()) {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	found, err := d.ownReading(r.Context(), int(chain), b, uint32(index))
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	_ = rlp.Encode(w, &found) // The asker notices a short body.
}

// reread has a block read afresh, here and by another validator at once. Either alone could be the
// one whose memory spoiled the first reading. It makes do with one if the other does not come in time.
func (d *Digester) reread(ctx context.Context, chain int, b api.Block, index uint32) ([]reading, error) {
	own, cancel := context.WithCancel(ctx)
	defer cancel()
	var readings []reading
	began, theirs := time.Now(), make(chan reading, 1)
	go func() {
		defer close(theirs)
		if r, err := d.peerReading(ctx, chain, b, index); err == nil {
			theirs <- r
			time.AfterFunc(readingTimeout-time.Since(began), cancel)
		}
	}()
	r, err := d.ownReading(own, chain, b, index)
	if err == nil {
		readings = append(readings, r)
	}
	if r, came := <-theirs; came {
		readings = append(readings, r)
	}
	if len(readings) == 0 {
		return nil, fmt.Errorf("%w of block %v: %w", errNoSecondReading, b, err)
	}
	return readings, nil
}

// confirm has the last refutation's grounds read again. A refutation is for ever, and one flipped
// bit, in the consumer's claim or in the source's fingerprint, would make a right message look wrong.
func (m *matching) confirm(ctx context.Context) error {
	if m.grounds == m.confirmed {
		return nil
	}
	near := m.header.Number <= m.Replica.Load().Chain(m.chain).Matched()+nearBlocks
	defer m.secondReadings.await(ctx, m.chain, near)()
	if !near && !m.Replica.Load().Chain(m.chain).IsLive(m.header.Block()) {
		return safety.ErrStale
	}
	g, absence := m.grounds, make(chan error, 1)
	go func() { absence <- m.confirmAbsence(ctx, g.source, g.compared, g.consumed.Claim) }()
	if err := errors.Join(m.confirmConsumed(ctx, g), <-absence); err != nil {
		return err
	}
	m.confirmed = g
	return nil
}

// confirmConsumed checks that the block consumes the message that was read from it.
func (m *matching) confirmConsumed(ctx context.Context, g grounds) error {
	if !g.rereadConsumer {
		return nil
	}
	readings, err := m.reread(ctx, m.chain, m.header.Block(), g.consumed.LogIndex)
	if slices.ContainsFunc(readings, func(r reading) bool { return r.Consumed != g.consumed }) {
		m.alarm(m.chain, m.header.Block(), "its messages were misread")
		return errMisread
	}
	return err
}

// confirmAbsence checks that a source block lacks a log, unless it is zero. One with no hash is the final one of its number.
func (d *Digester) confirmAbsence(ctx context.Context, chain int, b api.Block, claim message.Claim) error {
	if b == (api.Block{}) {
		return nil
	}
	b, err := d.named(ctx, chain, b)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoSecondReading, err)
	}
	readings, err := d.reread(ctx, chain, b, claim.LogIndex)
	if err == nil && slices.ContainsFunc(readings, func(r reading) bool { return r.has(claim) }) {
		return errors.Join(errIndexWrong, d.audit(ctx, chain, b))
	}
	return err
}

// named fills in the hash of a final block that is known only by its number.
func (d *Digester) named(ctx context.Context, chain int, b api.Block) (api.Block, error) {
	if b.Hash != (common.Hash{}) {
		return b, nil
	}
	c := d.Replica.Load().Chain(chain)
	header, err := d.Chains()[chain].Source.FinalHeader(ctx, b.Number, c.At(c.Height(api.Finalized)).Block)
	return header.Block(), err
}
