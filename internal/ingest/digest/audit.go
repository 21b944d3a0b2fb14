package digest

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

const (
	// With no suspect, a random block is audited every auditPace.
	auditPace = 10 * time.Second
	// After an audit comes a pause auditRest times as long for each validator, within these bounds.
	auditRest                  = 100
	minAuditRest, maxAuditRest = 100 * time.Millisecond, time.Minute
	maxSuspects                = 16
	// auditedKept is how many blocks are remembered as audited.
	auditedKept = 4096
	// auditSpan is how far below a chain's head a random block may be.
	auditSpan = 64
)

// suspect is a block to audit. With no hash, it is the final one of its number.
type suspect struct {
	chain message.ChainID
	block api.Block
}

// Suspect says that a message has been called invalid because a block's fingerprints lack it. Nearly
// always the message is forged. But that is also how a spoiled fingerprint would show, so such
// blocks are audited first, as far as the audit's pace allows. It does not wait.
func (d *Digester) Suspect(chain message.ChainID, b api.Block) {
	select {
	case d.suspects <- suspect{chain, b}:
	default:
	}
}

// keepAuditing reads a sample of the digested blocks again. All validators together spend a hundredth of one's time on it.
func (d *Digester) keepAuditing(ctx context.Context) {
	audited := lru.NewBasicLRU[suspect, struct{}](auditedKept)
	for random := time.Tick(auditPace); ; {
		var s suspect
		reading := ctx
		select {
		case <-ctx.Done():
			return
		case s = <-d.suspects:
			reading = ethrpc.ForClient(ctx)
		case <-random:
			s = d.randomBlock()
		}
		chain, known := d.Replica.Load().IndexOf(s.chain)
		if !known || chain >= len(d.Chains()) || audited.Contains(s) {
			continue
		}
		began := time.Now()
		b, err := d.named(reading, chain, s.block)
		if err == nil && d.audit(reading, chain, b) == nil {
			audited.Add(s, struct{}{})
		}
		workers := time.Duration(max(1, len(d.Health.Workers())))
		sleep.For(ctx, min(max(minAuditRest, auditRest*workers*time.Since(began)), maxAuditRest))
	}
}

// randomBlock draws a recent block whose digest is complete, or else returns the zero suspect.
func (d *Digester) randomBlock() suspect {
	state := d.Replica.Load().State
	for _, i := range rand.Perm(len(state.Network().Chains)) {
		c := state.Chain(i)
		lowest := max(c.Height(api.Finalized), state.Network().Chains[i].Anchor.Number+1)
		if c.Matched() >= lowest {
			return suspect{c.ID(), c.At(c.Matched() - rand.N(min(auditSpan, c.Matched()-lowest+1))).Block}
		}
	}
	return suspect{}
}

// audit reads a block again, and holds it against the log index and the agreed digest. If those
// differ, and yet another reading says the same, it repairs the index on every validator.
func (d *Digester) audit(ctx context.Context, chain int, b api.Block) error {
	header, logs, err := d.read(ctx, chain, b)
	if err != nil {
		return err
	}
	logsTotal.WithLabelValues("audit").Add(float64(len(logs.Hashes)))
	c := d.Replica.Load().Chain(chain)
	block := indexBlock(c, header)
	miscounted := false
	if c.Has(b) && b.Number > c.Height(api.Finalized) && c.At(b.Number).Complete {
		agreed := c.At(b.Number)
		miscounted = agreed.Logs != uint64(len(logs.Hashes)) || agreed.Messages != uint64(len(logs.Consumed))
	}
	if !miscounted && !d.Logs.Index.Differs(block, logs.Hashes) {
		return nil
	}
	// The fault may as well be in this reading.
	third, err := d.peerReading(ctx, chain, b, 0)
	if err != nil {
		third, err = d.ownReading(ctx, chain, b, 0)
	}
	switch {
	case err != nil:
		return err
	case third.Sum != readingOf(header, logs, 0).Sum:
		d.alarm(chain, b, "two fresh readings differ")
		return errors.New("two fresh readings differ")
	case d.Logs.Filler.Correct(block, logs.Hashes):
		d.alarm(chain, b, "its fingerprints were wrong, and have been repaired")
	case miscounted:
		d.alarm(chain, b, "its agreed digest counts other logs than it has")
	}
	return nil
}

// alarm says that some validator has computed a wrong result from right bytes.
func (d *Digester) alarm(chain int, b api.Block, what string) {
	mismatchesTotal.Inc()
	d.Logger.Error("two readings of a block differ; a validator's memory or processor may be faulty",
		"chain", d.Replica.Load().Chain(chain).ID().String(), "block", b.String(), "detail", what)
}
