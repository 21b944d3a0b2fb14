package sequencer

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/feed"
	"github.com/meridian-network/belay/meridian/internal/traffic"
)

const (
	// A block's messages come in about this many bundles, up to the largest size.
	bundlesPerBlock = 256
	maxBundle       = 64
	// ripening is how long a relayer leaves a block before it submits its messages, so that they
	// have had time to become cross-unsafe. After a source's catching up, several are unripe.
	ripening  = 400 * time.Millisecond
	maxUnripe = 8
	// timeoutBlocks is how long messages must stay unexpired after the block that consumes them.
	timeoutBlocks = 3
)

// bundle is a relayer's transaction: messages from one source, which are taken or left together.
type bundle struct {
	kind   kind
	source int
	logs   []traffic.Log
	// payloadHashes are those of logs, once an ordinary bundle has been checked.
	payloadHashes []common.Hash
	// accessList is that of its last check, and relay a transaction with it. Only a chain with an [engine] has them.
	accessList []common.Hash
	relay      []byte
	// checked must be valid at level for the bundle to be taken.
	checked []traffic.Log
	level   api.Level
	// pooled is set once it has been too young, and has waited for a later block.
	pooled bool
}

type kind int

const (
	ordinary kind = iota
	sameTimestamp
	ringLink
	forged
)

// draw returns what users ask the block to consume.
func (r *round) draw(ctx context.Context, quota int) (bundles []bundle) {
	if quota == 0 {
		return nil
	}
	t := r.plan.Workload.Traffic
	branches, weights := r.ripeBranches(ctx), make([]float64, len(r.sources))
	r.drawnFrom = branches
	for source, branch := range branches {
		if branch != nil {
			weights[source] = r.plan.Shares[source]
		}
	}
	sources := traffic.NewWeighted(weights...)
	ages := traffic.NewWeighted(t.MessageAge.Shares()...)
	for size := min(max(quota/bundlesPerBlock, 1), maxBundle); quota > 0; quota -= size {
		source := sources.Pick(r.random.Float64())
		if branches[source] == nil {
			break
		}
		b, ok := bundle{}, false
		if r.random.Float64() < t.SameTimestampShare && r.engine == nil { // A stock pool admits only what exists.
			b, ok = r.drawSameTimestamp(source, branches[source], min(size, quota))
		}
		if !ok {
			b = r.pick(branches[source], feed.Age(ages.Pick(r.random.Float64())), min(size, quota))
		}
		bundles = append(bundles, b)
	}
	return bundles
}

// ripeBranches returns each source up to the last block whose messages are worth submitting.
// It is nil for a chain that is no source, or has nothing to consume.
func (r *round) ripeBranches(ctx context.Context) []*feed.Branch {
	r.learnCeilings(ctx)
	branches := make([]*feed.Branch, len(r.sources))
	for source, follower := range r.sources {
		if follower == nil {
			continue
		}
		branch := r.underCeiling(source, ripe(follower.Branch()))
		if len(r.aged(branch, feed.Fresh)) > 0 {
			branches[source] = branch
		}
	}
	return branches
}

func ripe(branch *feed.Branch) *feed.Branch {
	for i := 0; i < maxUnripe && time.Since(branch.Head().Seen) < ripening; i++ {
		branch = branch.Through(branch.Head().Number - 1)
	}
	return branch
}

func (r *round) timeoutSeconds() uint64 {
	return uint64(min(max(timeoutBlocks*r.pace.BlockTime, time.Second), r.plan.Workload.Network.ExpiryWindow/4).Seconds())
}

// aged returns the blocks of an age that are older than this one, and that it may consume from.
func (r *round) aged(branch *feed.Branch, age feed.Age) []feed.Block {
	return branch.Aged(age, r.block.Timestamp-1, r.timeoutSeconds()+1)
}

// pick draws an ordinary bundle. A fresh one keeps to one block, so that it shares that block's fate.
func (r *round) pick(branch *feed.Branch, age feed.Age, size int) bundle {
	blocks := r.aged(branch, age)
	if age == feed.Fresh {
		blocks = blocks[r.random.IntN(len(blocks)):][:1]
	}
	return r.pickFrom(blocks, size)
}

func (r *round) pickFrom(blocks []feed.Block, size int) bundle {
	logs := make([]traffic.Log, size)
	for i := range logs {
		logs[i] = r.anyMessage(&blocks[r.random.IntN(len(blocks))].Block)
	}
	return bundle{source: logs[0].Chain, logs: logs, checked: logs, level: r.plan.Workload.AcceptAt(r.options.Index)}
}

func (r *round) anyMessage(b *traffic.Block) traffic.Log { return b.Message(r.random.IntN(b.Messages)) }

// drawSameTimestamp draws a bundle with the block's own timestamp. A source with several blocks a second may
// have published one with it already. If that was due before this block, the two cannot form a cycle.
func (r *round) drawSameTimestamp(source int, ripe *feed.Branch, size int) (bundle, bool) {
	head := ripe.Head()
	earlier := r.plan.Chains[source].Due(head.Number).Before(r.pace.Due(r.block.Number))
	if head.Timestamp == r.block.Timestamp && earlier {
		return r.pickFrom([]feed.Block{*head}, size), true
	}
	return r.foresee(source, size)
}

// foresee draws a bundle from the block that the source will publish at this timestamp. A wrong
// guess would be a cascade that the workload did not ask for, so it is made only if both chains are
// on schedule, the source has never published that number, and Belay finds its latest block sound.
func (r *round) foresee(source, size int) (bundle, bool) {
	b, block := bundle{kind: sameTimestamp, source: source, level: api.CrossUnsafe}, r.block
	if source != r.options.Index {
		due, pace, branch := r.pace.Due(r.block.Number), r.plan.Chains[source], r.sources[source].Branch()
		number := pace.NumberAt(due)
		if time.Now().After(due) || !pace.Due(number).Equal(due) ||
			!branch.Live || branch.Highest != number-1 || ripe(branch).Head().Number != number-1 {
			return b, false
		}
		block = r.firstAttempt(source, number)
		b.checked = []traffic.Log{branch.Head().Message(0)}
	}
	block.Leads = true // It might, and then log 0 is not the one foreseen.
	for range size {
		b.logs = append(b.logs, r.anyMessage(&block))
	}
	return b, true
}

func (s *sequencer) firstAttempt(chain int, number uint64) traffic.Block {
	return s.plan.Describe(chain, number, 0, s.plan.Quota(chain, number, s.rate(chain, number)))
}
