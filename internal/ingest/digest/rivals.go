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
)

const (
	// A rival that cannot be decided by itself for ringAfter is tried together with up
	// to maxRingBlocks others of its timestamp, as they may consume from each other.
	ringAfter     = time.Second
	maxRingBlocks = 64
	// ringReadTimeout keeps a block that no node serves from holding up the others.
	ringReadTimeout = 2 * time.Second
	maxTrialPace    = time.Second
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
			alone := []safety.Link{t.rival}
			if !t.decide(ctx, alone, alone) && time.Since(t.seen) > ringAfter {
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
	if _, err := state.Apply(record); err != nil {
		return false
	}
	for _, m := range refuting {
		if m.confirm(ctx) != nil {
			clear(t.blocks) // This validator may have misread one of them.
			return true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	if _, err := t.Replica.Propose(ctx, record); err != nil {
		t.Logger.Debug("could not report a trial", "error", err)
	}
	return true
}
