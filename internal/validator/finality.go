package validator

import (
	"context"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	lowFinalityPace    = time.Second
	lowFinalityTimeout = 10 * time.Second
	// maxFinalAncestors bounds the hashes that are held below the finalized block, to 2 MB, and ancestorsAtOnce those that are read in one look.
	maxFinalAncestors = 1 << 16
	ancestorsAtOnce   = 256
)

// keepComparingLowFinality halts the cluster if settlement's nodes call a rival of an earlier final block final.
//
// The gate compares only the finalized block itself, so to it nodes on a shorter branch are merely behind.
// Here the block that they call final is compared with the finalized block's ancestor, which hashes prove.
func (v *Validator) keepComparingLowFinality(ctx context.Context, f *following) {
	var line finalLine
	var inForce safety.ReadUnder
	for suspected := false; sleep.For(ctx, lowFinalityPace); {
		state := v.replica.Load().State
		if now := f.Settlement.InForce.Load(); now != inForce {
			inForce, suspected = now, false
		}
		_, final, _ := state.SettlementHeads()
		if !tooFewReach(f.Settlement.Nodes(), final.Number) {
			line, suspected = finalLine{}, false
			continue
		}
		looking, cancel := context.WithTimeout(ctx, lowFinalityTimeout)
		contradicted := line.contradicted(looking, f.SettlementRPC, final)
		if contradicted && suspected { // It takes two looks, so that nodes which lie in turn do not add up.
			// A base at the finalized height that is not the finalized block is how the core is told.
			record := &safety.Settlement{Revision: verdict.AgreedSettlement(state).Revision, Base: api.Block{Number: final.Number}}
			record.MarkRead(inForce)
			if _, err := state.Apply(record); err == nil {
				_, _ = v.replica.Propose(looking, record) // If it fails, the next look proposes it again.
			}
		}
		suspected = contradicted
		cancel()
	}
}

// tooFewReach reports whether some node is below a height, and those that are not could not agree by themselves.
func tooFewReach(nodes *verdict.Nodes, number uint64) bool {
	lately := verdict.Lately(time.Now())
	below, reached := 0, 0
	for _, r := range nodes.Readings {
		switch {
		case r.Asked.Before(lately.Since):
		case r.Tip.Number < number:
			below++
		default:
			reached++
		}
	}
	return below > 0 && reached < nodes.Agree
}

// finalLine is settlement's finalized block and its ancestors, newest first, as far as they have been read.
type finalLine struct {
	blocks []api.Block
	lowest ethrpc.Header
}

// contradicted reports whether enough nodes to agree call a block final that is lower than the finalized one, and proven not to be its ancestor.
func (l *finalLine) contradicted(ctx context.Context, source *ethrpc.Chain, final api.Block) bool {
	low, err := source.Concurred(ctx, func(n *ethrpc.Node, ctx context.Context) (ethrpc.Header, error) {
		ctx, cancel := context.WithTimeout(ctx, lowFinalityTimeout/4) // A node that hangs must not use up the look.
		defer cancel()
		return n.Finalized(ctx)
	})
	if err != nil || low.Number >= final.Number || final.Number-low.Number >= maxFinalAncestors {
		return false
	}
	if len(l.blocks) == 0 || l.blocks[0] != final {
		header, err := source.Header(ctx, final.Hash)
		if err != nil {
			return false
		}
		*l = finalLine{[]api.Block{final}, header}
	}
	if l.lowest.Number > low.Number {
		older, _ := source.Ancestors(ctx, l.lowest, int(min(l.lowest.Number-low.Number, ancestorsAtOnce))) // Some are progress.
		for _, l.lowest = range older {
			l.blocks = append(l.blocks, l.lowest.Block())
		}
	}
	depth := final.Number - low.Number
	return depth < uint64(len(l.blocks)) && l.blocks[depth] != low.Block()
}
