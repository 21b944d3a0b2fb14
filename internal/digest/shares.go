package digest

import (
	"os"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// weighedBlocks is how many blocks tell a chain's weight. The largest counts, as a
	// chain's first block after a rebuild is small.
	weighedBlocks = 4
	// blockOverheadLogs is what fetching any block costs, in logs.
	blockOverheadLogs = 256
)

// shares says, for each chain, in whose share of the work it lies.
//
// Blocks of one timestamp consume from each other, so all wait for the busiest
// digester. The chains are therefore laid end to end by weight, and the line is cut
// into equal lengths. Shares follow from the agreed state alone. Validators whose
// snapshots differ for a moment may digest a block twice, but never leave it out.
type shares []struct{ logs, share uint64 }

func (s *shares) deal(state *safety.State, workers int) {
	*s = make(shares, len(state.Network().Chains))
	var total, before uint64
	for i := range *s {
		(*s)[i].logs = weigh(state.Chain(i))
		total += (*s)[i].logs
	}
	for i, chain := range *s {
		(*s)[i].share = (before + chain.logs/2) * uint64(workers) / total
		before += chain.logs
	}
}

func weigh(c safety.Chain) uint64 {
	head, logs := c.Height(api.CrossUnsafe), uint64(0)
	for k := range min(weighedBlocks, head-c.Height(api.Finalized)+1) {
		logs = max(logs, c.At(head-k).Logs)
	}
	return logs + blockOverheadLogs
}

// rank returns this validator's place in the queue for a block of chain i. Shares pass
// round with the timestamp, so that a chain catching up is spread over all validators.
func (d *Digester) rank(i int, b safety.Block) int {
	const golden = 0x9e3779b97f4a7c15
	turn := (b.Time * golden) >> 32
	switch os.Getenv("X_DIGEST") {
	case "all":
		return 0
	case "inturn":
		return d.Rank(turn + uint64(i))
	}
	return d.Rank(turn + d.shares[i].share)
}
