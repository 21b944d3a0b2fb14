package sequencer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/meridian/chain"
	"github.com/meridian-network/belay/internal/meridian/control"
	"github.com/meridian-network/belay/internal/meridian/history"
	"github.com/meridian-network/belay/internal/meridian/traffic"
)

const (
	// maxLooks bounds how often one block is checked again. After that it consumes nothing.
	maxLooks = 4
	minLead  = 100 * time.Millisecond
)

// round is the making of one block. A rewind ends it early.
type round struct {
	*sequencer
	parent *chain.Block
	block  traffic.Block
	// The block is made from beginAt, and published at publishAt or as soon after as it can be.
	beginAt, publishAt time.Time
	// bare is set for the first block after a rewind, which consumes nothing.
	bare bool
	// ring and forgery are the orders that this block carries out, if any.
	ring, forgery *control.Order
	random        *rand.Rand

	bundles []bundle
	// checkedAt is the latest notice that all the bundles' checks knew of.
	checkedAt uint64
}

func (s *sequencer) produce(ctx context.Context) error {
	for ctx.Err() == nil {
		roundCtx, interrupt := context.WithCancel(ctx)
		err := s.newRound(interrupt).run(roundCtx)
		if err != nil && roundCtx.Err() == nil {
			interrupt()
			return err
		}
		interrupt()
	}
	return nil
}

func (s *sequencer) newRound(interrupt context.CancelFunc) *round {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.interrupt = interrupt
	r := &round{sequencer: s, parent: s.node.Head(), bare: !s.rewoundAt.IsZero()}
	r.block.Number = r.parent.Number + 1
	r.publishAt = s.pace.Due(r.block.Number)
	r.beginAt = r.publishAt.Add(-s.lead)
	if delay := s.plan.Workload.Network.RebuildDelay; r.bare && r.publishAt.Before(s.rewoundAt.Add(delay)) {
		// Work starts halfway, so that it does not compete for cores with the cascade that caused it.
		r.beginAt, r.publishAt = s.rewoundAt.Add(delay/2), s.rewoundAt.Add(delay)
	}
	return r
}

func (r *round) run(ctx context.Context) error {
	if !sleepUntil(ctx, r.beginAt) {
		return nil
	}
	began := time.Now()
	quota := r.describe()
	if !r.bare {
		r.gather(ctx, quota)
		r.bundles = append(r.bundles, r.ordered()...)
	}
	b, err := r.assemble(ctx)
	if err != nil {
		return err
	}
	// The next block begins early enough to be on time, and no earlier, so that its checks are fresh.
	r.lead = min(max(minLead+time.Since(began)*3/2, r.lead*3/4), r.pace.BlockTime/2)
	if !sleepUntil(ctx, r.publishAt) {
		return nil
	}
	return r.seal(ctx, b)
}

// describe settles what the block emits and which orders it carries out, and returns how many
// messages its users ask it to consume.
func (r *round) describe() (quota int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	number := r.block.Number
	emitted, quota := r.load(number)
	r.block = r.plan.Describe(r.options.Index, number, r.node.Attempts(number), emitted)
	if old, ok := r.reemitted[number]; ok {
		r.block.Layers[0].Reemit = old.share
		r.block.Layers = append(r.block.Layers, old.layers...)
	}
	r.random = rand.New(rand.NewPCG(r.block.Layers[0].Seed, 0))
	r.ring, r.forgery = r.ringAt(number), r.state.firstPending(isForgery)
	return quota
}

// assemble builds the block from the bundles that are left.
func (r *round) assemble(ctx context.Context) (*chain.Block, error) {
	contents := chain.Contents{Block: r.block}
	var leading []traffic.Log
	for _, b := range r.bundles {
		if b.kind == ringLink && r.ring.Event.Circular {
			leading, contents.Leads = b.logs, true
		} else {
			contents.Consumed = append(contents.Consumed, b.logs...)
		}
	}
	consumed := contents.Consumed
	r.random.Shuffle(len(consumed), func(i, j int) { consumed[i], consumed[j] = consumed[j], consumed[i] })
	contents.Consumed = slices.Insert(consumed, 0, leading...)
	return r.build(ctx, r.parent.Hash, contents)
}

// seal asks Belay whether the finished block may go out, and does as it says. Asking last of
// all leaves a notice no time to come between the answer and the publication.
func (r *round) seal(ctx context.Context, b *chain.Block) (err error) {
	for looks := 1; ctx.Err() == nil; looks++ {
		decision, before := r.ask(ctx), len(r.bundles)
		if published, err := r.publish(ctx, b, decision); published || err != nil {
			return err
		}
		switch {
		case decision.Action == client.Rebuild:
			r.bundles = nil
			if err := r.toldAtGate(decision.Rebuild); err != nil {
				return err
			}
		case looks == maxLooks:
			r.bundles = nil
		case decision.Action == client.LeaveOut:
			slog.Debug("leaving messages out", "number", b.Number, "err", decision.Err)
			r.drop(func(b bundle) bool { return slices.Contains(decision.Halted, r.plan.Chains[b.source].ID) })
		default:
			// What was foreseen of another chain cannot be checked, and may have just been undone.
			r.drop(func(b bundle) bool { return b.kind == sameTimestamp && b.source != r.options.Index })
			r.checkedAt = decision.Notice
			r.check(ctx)
		}
		if len(r.bundles) != before {
			if b, err = r.assemble(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *round) drop(unwanted func(bundle) bool) { r.bundles = slices.DeleteFunc(r.bundles, unwanted) }

func (r *round) ask(ctx context.Context) client.Decision {
	if len(r.bundles) == 0 {
		return client.Decision{}
	}
	draft := client.Draft{ChainID: r.pace.ID, Notice: r.checkedAt, OnBranch: func(b api.Block) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return !r.ignoring() && r.node.Holds(b)
	}}
	for _, b := range r.bundles {
		if id := r.plan.Chains[b.source].ID; !slices.Contains(draft.Sources, id) {
			draft.Sources = append(draft.Sources, id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	return r.belay.BeforeSeal(ctx, draft)
}

// patience is how long a question to Belay may take. A chain that is catching up does not wait
// that long for each block once Belay has failed to answer: cut off, it must still catch up at once.
func (r *round) patience() time.Duration {
	if r.unanswered.Load() && time.Since(r.pace.Due(r.block.Number)) > maxLag {
		return r.pace.BlockTime / 40
	}
	return r.pace.BlockTime * 2 / 5
}

// publish makes the block the head, unless it consumes messages that the decision does not cover.
func (r *round) publish(ctx context.Context, b *chain.Block, decision client.Decision) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return false, err
	}
	if len(r.bundles) > 0 {
		looked := history.Now()
		if r.heard > decision.Notice || !decision.MaySeal(r.pace.BlockTime) {
			return false, nil
		}
		r.history.Write(&history.Seal{At: history.Now(), Chain: r.options.Index, Hash: b.Hash, Looked: looked})
	}
	if err := r.move(b, history.Publish); err != nil {
		return false, err
	}
	r.rewoundAt = time.Time{}
	delete(r.reemitted, b.Number)
	delete(r.waiting, b.Number)
	if time.Since(r.pace.Due(b.Number)) < maxLag {
		r.punctualAt = time.Now()
	}
	return true, r.finishOrders(b)
}
