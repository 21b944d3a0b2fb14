package digest

import (
	"context"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// fits reports whether the timestamp of a block of its chain allows a claim. Timestamps never fall along a chain.
func fits(claim message.Claim, number, time uint64) bool {
	return (claim.BlockNumber > number || claim.Timestamp <= time) && (claim.BlockNumber < number || claim.Timestamp >= time)
}

// provenTime returns the timestamp that a block's hash commits to. A bit may have flipped in any other copy of it.
func (d *Digester) provenTime(ctx context.Context, chain int, b api.Block) (time uint64, err error) {
	if time = d.Replica.Load().Chain(chain).TimeOf(b); time == 0 {
		_, time, err = d.Chains()[chain].RPC.RawHeader(ctx, b)
	}
	return time, err
}

// addHeader gives a digest its block's header, if the core knows that block only from a batch.
func (d *Digester) addHeader(ctx context.Context, digest *safety.Digest) (err error) {
	if c := d.Replica.Load().Chain(int(digest.Chain)); c.Has(digest.Block) && c.TimeOf(digest.Block) == 0 {
		digest.Header, _, err = d.Chains()[digest.Chain].RPC.RawHeader(ctx, digest.Block)
	}
	return err
}

// confirmOldest asks the nodes for the timestamp of the oldest block in the log index, if that alone rules a message out.
// Unlike an agreed timestamp, the core does not check it, so another validator reads it too.
func (m *matching) confirmOldest(ctx context.Context, g grounds) error {
	if !g.byOldest {
		return nil
	}
	c, claim := m.Replica.Load().Chain(g.source), g.consumed.Claim
	oldest, _ := m.Logs.Filler.Lowest(c.ID())
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	header, err := m.Chains()[g.source].RPC.FinalHeader(ctx, max(oldest, claim.BlockNumber), c.At(c.Height(api.Finalized)).Block)
	if err == nil {
		header.Time, err = m.provenTime(ctx, g.source, header.Block())
	}
	q, times := blockQuestion(g.source, header.Block()), []uint64{header.Time}
	if err == nil && !m.onlyVoter() {
		var theirs reading
		theirs, err = m.peerReading(ctx, request{question: q, onlyTime: true}, m.Health.Peers())
		times = append(times, theirs.Time)
	}
	if err != nil {
		return fmt.Errorf("%w of the header of block %d of chain %v: %w", errNoSecondReading, oldest, c.ID(), err)
	}
	if slices.ContainsFunc(times, func(time uint64) bool { return fits(claim, header.Number, time) }) {
		m.alarm(q, "the log index has another timestamp for it")
		return errMisread
	}
	return nil
}
