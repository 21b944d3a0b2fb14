package digest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	// A rival that cannot be decided by itself for ringAfter is tried together with up
	// to maxRingBlocks others of its timestamp, as they may consume from each other.
	ringAfter     = time.Second
	maxRingBlocks = 64
	// ringReadTimeout keeps a block that no node serves from holding up the others.
	ringReadTimeout = 2 * time.Second
	maxTrialPace    = time.Second
	// The chain will be told to rebuild on its settled head. So a sound rival waits up to
	// onTopTimeout for the blocks that are posted on top of it, at most maxOnTop, to be decided too.
	onTopTimeout = 4 * time.Second
	maxOnTop     = 64
)

// keepTryingRivals holds a trial for each rival: a posted block that would displace a
// published one if it is sound. Rivals are rare, so every validator tries each of them.
func (d *Digester) keepTryingRivals(ctx context.Context) {
	var trying sync.Map
	for ok := true; ok; ok = sleep.For(ctx, planPace) {
		for _, rival := range d.rivals(d.Replica.Load().State) {
			if _, begun := trying.LoadOrStore(rival, true); !begun {
				d.workers.Go(func() {
					defer trying.Delete(rival)
					(&trial{Digester: d, rival: rival, seen: time.Now(), blocks: map[safety.Link]readBlock{}}).hold(ctx)
				})
			}
		}
	}
}

func (d *Digester) rivals(state *safety.State) (rivals []safety.Link) {
	for i := range min(len(d.Chains()), len(state.Network().Chains)) {
		if b, found := state.Chain(i).Rival(); found {
			rivals = append(rivals, safety.Link{Chain: uint32(i), Block: b})
		}
	}
	return rivals
}

// trial is the work on one rival.
type trial struct {
	*Digester
	rival  safety.Link
	seen   time.Time
	blocks map[safety.Link]readBlock
}

type readBlock struct {
	header ethrpc.Header
	logs   *ethrpc.Logs
	seen   time.Time
}

// hold tries the rival again and again, until it is no longer one.
func (t *trial) hold(ctx context.Context) {
	for slices.Contains(t.rivals(t.Replica.Load().State), t.rival) {
		if t.fetch(ctx, t.rival) {
			if !t.decide(ctx, []safety.Link{t.rival}, t.withPostedOnTop(ctx)) && time.Since(t.seen) > ringAfter {
				if rivals, blocks := t.ring(ctx); len(blocks) > 1 {
					t.decide(ctx, rivals, blocks)
				}
			}
		}
		if !sleep.For(ctx, min(max(minLookPace, time.Since(t.seen)/16), maxTrialPace)) {
			return
		}
	}
}

// fetch reads a block, unless it has already, and puts its logs in the index.
func (t *trial) fetch(ctx context.Context, b safety.Link) bool {
	if _, read := t.blocks[b]; read {
		return true
	}
	header, logs, err := t.read(ctx, int(b.Chain), b.Block)
	if err != nil {
		t.Logger.Debug("could not read a block for a trial", "chain", b.Chain, "block", b.Block, "error", err)
		return false
	}
	// A batch can give a real block's hash any number.
	if header.Number != b.Block.Number {
		return false
	}
	if c := t.Replica.Load().Chain(int(b.Chain)); !t.indexed(c, b.Block) {
		t.Logs.Filler.Share(indexBlock(c, header), logs.Hashes)
	}
	t.blocks[b] = readBlock{header, logs, time.Now()}
	return true
}

// withPostedOnTop returns the rival, and as many of the blocks posted on top of it as can be read in time.
func (t *trial) withPostedOnTop(ctx context.Context) []safety.Link {
	blocks := []safety.Link{t.rival}
	supposed, err := t.Replica.Load().Supposing(blocks)
	if err != nil {
		return blocks
	}
	ctx, cancel := context.WithDeadline(ctx, t.blocks[t.rival].seen.Add(onTopTimeout))
	defer cancel()
	c := supposed.Chain(int(t.rival.Chain))
	for n := t.rival.Block.Number + 1; n <= c.Posted() && len(blocks) <= maxOnTop; n++ {
		next := safety.Link{Chain: t.rival.Chain, Block: c.At(n).Block}
		if !t.fetch(ctx, next) {
			break
		}
		blocks = append(blocks, next)
	}
	return blocks
}

// hasty reports whether a trial would tell the chain to rebuild on a block that may soon prove invalid.
func (t *trial) hasty(after *safety.State) bool {
	c := after.Chain(int(t.rival.Chain))
	undecided := c.IsLive(t.rival.Block) && c.Height(api.CrossUnsafe) < min(c.Posted(), t.rival.Block.Number+maxOnTop)
	return undecided && time.Since(t.blocks[t.rival].seen) < onTopTimeout
}

// ring returns the rivals that share this one's timestamp, and those with the other blocks of that timestamp which still wait.
func (t *trial) ring(ctx context.Context) (rivals, blocks []safety.Link) {
	state, timestamp := t.Replica.Load().State, t.blocks[t.rival].header.Time
	inRing := func(b safety.Link) bool {
		ctx, cancel := context.WithTimeout(ctx, ringReadTimeout)
		defer cancel()
		return t.fetch(ctx, b) && t.blocks[b].header.Time == timestamp
	}
	rivals = slices.DeleteFunc(t.rivals(state), func(b safety.Link) bool { return !inRing(b) })
	supposed, err := state.Supposing(rivals)
	if err != nil {
		return nil, nil
	}
	blocks = slices.Clone(rivals)
	for i := range min(len(t.Chains()), len(state.Network().Chains)) {
		c := supposed.Chain(i)
		for n := c.Matched() + 1; n <= min(c.Height(api.LocalUnsafe), c.Matched()+maxRingBlocks) && len(blocks) < maxRingBlocks; n++ {
			b := c.At(n)
			link := safety.Link{Chain: uint32(i), Block: b.Block}
			if b.Complete || b.Time != 0 && b.Time != timestamp || slices.Contains(blocks, link) {
				continue
			}
			if !inRing(link) {
				break
			}
			blocks = append(blocks, link)
		}
	}
	return rivals, blocks
}

// decide digests some blocks as if the rivals had displaced the published ones.
// If that decides anything it reports true, and proposes the trial once any refutation has been read again.
func (t *trial) decide(ctx context.Context, rivals, blocks []safety.Link) bool {
	state := t.Replica.Load().State
	supposed, err := state.Supposing(rivals)
	if err != nil {
		return false
	}
	record := &safety.Trial{Rivals: rivals}
	var refuting []*matching
	for _, b := range blocks {
		read := t.blocks[b]
		m := t.newMatching(int(b.Chain), read.header, read.logs, read.seen)
		switch found, _ := m.advance(supposed); found := found.(type) {
		case *safety.Digest:
			for _, piece := range found.Pieces() {
				record.Findings.Digests = append(record.Findings.Digests, *piece)
			}
		case *safety.Refutation:
			record.Findings.Refutations, refuting = append(record.Findings.Refutations, *found), append(refuting, m)
		}
	}
	if after, err := state.Apply(record); err != nil || t.hasty(after) {
		return false
	}
	for _, m := range refuting {
		if m.confirm(ctx) != nil {
			clear(t.blocks) // This validator may have misread one of them.
			return true
		}
	}
	if !t.stillPosted(ctx) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	if _, err := t.Replica.Propose(ctx, record); err != nil {
		t.Logger.Debug("could not report a trial", "error", err)
	}
	return true
}

// stillPosted reports whether settlement's agreed head stands now. The rival's batch may have been
// recorded long ago, and have been dropped while settlement was not heard. What it displaces falls for ever.
func (t *trial) stillPosted(ctx context.Context) bool {
	asked := time.Now()
	t.Settlement.Poll()
	t.Settlement.Await(ctx, asked, false)
	head, _, _ := t.Replica.Load().SettlementHeads()
	return t.Settlement.Nodes().Stands(head, verdict.Window{Since: asked, Now: time.Now()})
}
