package digest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/message"
)

const (
	// readingPath takes a [question] and gives a [reading], each in RLP.
	readingPath     = "/digest/reading"
	maxMessageBytes = 1 << 10
	// A peer has readingTimeout to give a reading. The next is asked too after readingPatience.
	readingTimeout  = 2 * time.Second
	readingPatience = 700 * time.Millisecond
)

var (
	errNoSecondReading = errors.New("a refutation needs a second reading")
	errNotRepeated     = errors.New("it was asked for once")
	errMisread         = errors.New("a second reading of the block differs from the first")
	errIndexWrong      = errors.New("a second reading of the source has the log")
)

// question asks for a block to be read again, with an eye to one log. A block with no hash is the final one of its number.
type question struct {
	Chain uint32
	Block api.Block
	Log   uint32
}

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

// readAgain reads the block that a question names. The purpose labels a metric.
func (d *Digester) readAgain(ctx context.Context, q question, purpose string) (ethrpc.Header, *ethrpc.Logs, error) {
	if q.Block.Hash == (common.Hash{}) {
		c := d.Replica.Load().Chain(int(q.Chain))
		header, err := d.Chains()[q.Chain].Source.FinalHeader(ctx, q.Block.Number, c.At(c.Height(api.Finalized)).Block)
		if err != nil {
			return header, nil, err
		}
		q.Block = header.Block()
	}
	header, logs, err := d.read(ctx, int(q.Chain), q.Block)
	if err == nil {
		logsTotal.WithLabelValues(purpose).Add(float64(len(logs.Hashes)))
	}
	return header, logs, err
}

// ownReading asks once more if the chain is heard again after an outage, in which the request may
// have been lost. It does not give up the first, or a chain that is heard only at times would never be read.
// Its nodes are given longer for each time that it has failed before.
func (d *Digester) ownReading(ctx context.Context, q question, failures int) (reading, error) {
	underWay, end := context.WithCancel(ctx)
	defer end()
	return hedge.First(ctx, 2, pace, func(ctx context.Context, k int, _ func(time.Duration)) (reading, error) {
		if k == 0 {
			defer end()
		} else if !d.awaitEndOfOutage(underWay, int(q.Chain)) {
			return reading{}, errNotRepeated
		}
		header, logs, err := d.readAgain(ethrpc.WithProgress(ctx, &ethrpc.Progress{Failures: failures}), q, "second_reading")
		if err != nil {
			return reading{}, err
		}
		return readingOf(header, logs, q.Log), nil
	})
}

// awaitEndOfOutage reports whether a chain went silent and was heard again, before ctx ended.
func (d *Digester) awaitEndOfOutage(ctx context.Context, chain int) bool {
	for wasSilent := false; sleep.For(ctx, pace); {
		silent := d.Chains()[chain].Watcher.Nodes().Silent(verdict.Lately(time.Now()))
		if wasSilent && !silent {
			return true
		}
		wasSilent = silent
	}
	return false
}

// peerReading returns the reading of whichever other validator gives one in time.
func (d *Digester) peerReading(ctx context.Context, q question) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	return askPeers[reading](ctx, d, readingPath, q, maxMessageBytes)
}

// askPeers returns the first reply of any other validator to a question.
func askPeers[T any](ctx context.Context, d *Digester, path string, q question, maxBytes int64) (T, error) {
	body, _ := rlp.EncodeToBytes(&q) // RLP can express all these types.
	peers := d.Health.Peers()
	first := rand.IntN(max(1, len(peers)))
	return hedge.First(ctx, len(peers), readingPatience, func(ctx context.Context, k int, _ func(time.Duration)) (r T, err error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, d.Transport.URL(peers[(first+k)%len(peers)], path), bytes.NewReader(body))
		if err != nil {
			return r, err
		}
		response, err := d.Transport.Client.Do(request)
		if err != nil {
			return r, err
		}
		defer response.Body.Close()
		err = rlp.Decode(io.LimitReader(response.Body, maxBytes), &r) // A refusal has no body.
		return r, err
	})
}

func (d *Digester) serveReading(w http.ResponseWriter, r *http.Request) {
	d.answer(w, r, func(q question) (any, error) { return d.ownReading(r.Context(), q, 0) })
}

// answer replies to a peer's question with what this validator's nodes show.
func (d *Digester) answer(w http.ResponseWriter, r *http.Request, read func(question) (any, error)) {
	var q question
	if rlp.Decode(io.LimitReader(r.Body, maxMessageBytes), &q) != nil || q.Chain >= uint32(len(d.Chains())) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	// The asker's cascade waits for this, so one that hears none of the nodes says so at once.
	if !d.Chains()[q.Chain].Watcher.Nodes().Answering(time.Now()) {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	found, err := read(q)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	_ = rlp.Encode(w, found) // The asker notices a short body.
}

// reread has a block read afresh, here and by another validator at once. Either alone could be the
// one whose memory spoiled the first reading. It makes do with one if the other does not come in time.
func (d *Digester) reread(ctx context.Context, q question, failures int) ([]reading, error) {
	own, cancel := context.WithCancel(ctx)
	defer cancel()
	var readings []reading
	began, theirs := time.Now(), make(chan reading, 1)
	go func() {
		defer close(theirs)
		if r, err := d.peerReading(ctx, q); err == nil {
			theirs <- r
			time.AfterFunc(readingTimeout-time.Since(began), cancel)
		}
	}()
	r, err := d.ownReading(own, q, failures)
	if err == nil {
		readings = append(readings, r)
	}
	if r, came := <-theirs; came {
		readings = append(readings, r)
	}
	if len(readings) == 0 {
		return nil, fmt.Errorf("%w of block %v: %w", errNoSecondReading, q.Block, err)
	}
	return readings, nil
}

// rereadPatiently gives the nodes longer after each timeout, as a block's first reading does. Otherwise a block that was read once might never be again.
func (m *matching) rereadPatiently(ctx context.Context, q question) ([]reading, error) {
	readings, err := m.reread(ctx, q, int(m.slowReadings.Load()))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		m.slowReadings.Add(1)
	}
	return readings, err
}

// confirm has a refutation's grounds read again. A refutation is for ever, and one flipped
// bit, in the consumer's claim or in the source's fingerprint, would make a right message look wrong.
func (m *matching) confirm(ctx context.Context, g grounds) error {
	if g == (grounds{}) {
		return nil
	}
	near := m.near()
	defer m.secondReadings.awaitIn(ctx, lane{m.chain, near, g.source})()
	if !near && !m.Replica.Load().Chain(m.chain).IsLive(m.header.Block()) {
		return safety.ErrStale
	}
	absence := make(chan error, 1)
	go func() { absence <- m.confirmAbsence(ctx, g) }()
	return errors.Join(m.confirmConsumed(ctx, g), <-absence)
}

// confirmConsumed checks that the block consumes the message that was read from it.
func (m *matching) confirmConsumed(ctx context.Context, g grounds) error {
	if !g.rereadConsumer {
		return nil
	}
	q := question{uint32(m.chain), m.header.Block(), g.consumed.LogIndex}
	readings, err := m.rereadPatiently(ctx, q)
	if slices.ContainsFunc(readings, func(r reading) bool { return r.Consumed != g.consumed }) {
		m.alarm(q, "its messages were misread")
		return errMisread
	}
	return err
}

// confirmAbsence checks that the source block that was compared, if any, lacks the log.
func (m *matching) confirmAbsence(ctx context.Context, g grounds) error {
	if g.compared == (api.Block{}) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source, claim := g.source, g.consumed.Claim
	go func() {
		// An abandoned chain must hold nobody up, and could drip its reply.
		defer cancel()
		sleep.For(ctx, verdict.AbandonedLogsPatience)
		_, _ = m.Replica.Await(ctx, func(s *cluster.Snapshot) bool { return s.Chain(source).Abandoned() })
	}()
	q := question{uint32(source), g.compared, claim.LogIndex}
	go func() {
		// Honest nodes may forget a block that has gone, and leave only a liar to drip it.
		defer cancel()
		_, _ = m.Replica.Await(ctx, func(s *cluster.Snapshot) bool { return s.Chain(source).IsGone(q.Block) })
	}()
	readings, err := m.rereadPatiently(ctx, q)
	if slices.ContainsFunc(readings, func(r reading) bool { return r.has(claim) }) {
		return errors.Join(errIndexWrong, m.audit(ctx, q))
	}
	return err
}
