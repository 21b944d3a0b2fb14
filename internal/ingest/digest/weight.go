package digest

import (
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

// weigh guesses the work in a chain's next block, in logs.
func weigh(c safety.Chain) uint64 {
	head, logs := c.Height(api.CrossUnsafe), uint64(0)
	for k := range min(weighedBlocks, head-c.Height(api.Finalized)+1) {
		logs = max(logs, c.At(head-k).Logs)
	}
	return logs + blockOverheadLogs
}

// ticket deals the blocks of one timestamp to the validators in turn, so that the busiest
// chains, which are usually listed first, go to different ones. The deal moves on with
// the timestamp, so that a chain catching up is spread over all validators.
// So are the blocks that share a timestamp, or have none yet.
func ticket(chain int, number, time, parentTime uint64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	if time == parentTime || time == 0 {
		time += number
	}
	return (time*golden)>>32 + uint64(chain)
}
