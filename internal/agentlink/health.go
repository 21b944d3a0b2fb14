package agentlink

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

const (
	// maxTroubles bounds those of an agent's own that are shown.
	maxTroubles = 4
	// checkPace is how often an agent that answers is checked. Being woken is nearly all that an idle one spends.
	checkPace = 5 * time.Second
)

// checkup is the outcome of a call of [Client.Check].
type checkup struct {
	status Status
	err    error
	at     time.Time
}

// meeting is one of an agent's processes, and a height that its chain had not passed when that process started.
type meeting struct{ process, height uint64 }

// HeightBy returns a height that a chain had not passed by some time, if that is known yet.
type HeightBy func(time.Time) (height uint64, known bool)

// NeedsCheck reports whether the last Check failed, is old, or could not learn the chain's height.
func (c *Client) NeedsCheck() bool {
	last := c.checked.Load()
	if last == nil || last.err != nil || time.Since(last.at) >= checkPace {
		return true
	}
	_, met := c.heightWhenMet(last.status.Released)
	return last.status.Released != nil && !met
}

// Check asks the agent how it is, for [Client.Describe]. Regular calls also keep a connection ready for [Client.Unsent].
//
// It is given a block that is known to be posted. If the agent says that it never released that one, the batcher has
// another source, and the agent's word is not taken again until it has restarted.
//
// An agent cannot tell that its file and its node have both gone back. So a process's word counts only for blocks above
// those that the chain had when it started, which an earlier one may have released.
func (c *Client) Check(ctx context.Context, postedNumber, postedTimestamp uint64, heightBy HeightBy) {
	status, err := c.Status(ctx)
	word := status.Released
	if word.Excludes(postedNumber, postedTimestamp, time.Now()) {
		c.disproved.Store(word)
	}
	if _, met := c.heightWhenMet(word); word != nil && !met {
		started := time.Now().Add(-time.Duration(word.UptimeSeconds) * time.Second)
		if height, known := heightBy(started); known {
			c.met.Store(&meeting{word.Process, height})
		}
	}
	c.checked.Store(&checkup{status, err, time.Now()})
}

func (c *Client) heightWhenMet(word *Released) (height uint64, met bool) {
	last := c.met.Load()
	if word == nil || last == nil || last.process != word.Process {
		return 0, false
	}
	return last.height, true
}

// ServesReceipts is false if the last Check failed, or found that part of the agent off.
func (c *Client) ServesReceipts() bool {
	last := c.checked.Load()
	return last == nil || last.status.Receipts
}

// bypassed reports whether a word comes from a process that has been found wrong.
func (c *Client) bypassed(word *Released) bool {
	disproved := c.disproved.Load()
	return word != nil && disproved != nil && word.Process == disproved.Process
}

// Describe returns what the last Check found, or nil before the first.
// The gate takes an agent's word only for a chain whose sequencer's node is marked.
func (c *Client) Describe(sequencerMarked bool) *api.AgentStatus {
	last := c.checked.Load()
	if last == nil {
		return nil
	}
	d := &api.AgentStatus{Name: c.Config.Address, Reached: last.err == nil, HeldBlocks: hexutil.Uint64(last.status.HeldBlocks)}
	d.AgentParts = last.status.Parts
	switch word := last.status.Released; {
	case last.err != nil:
		d.Problems = append(d.Problems, "it cannot be reached: "+last.err.Error())
	case word == nil:
	case c.bypassed(word):
		d.Problems = append(d.Problems, "a block was posted that it never released, so its sole_source is false")
	case !sequencerMarked:
		d.Problems = append(d.Problems, "its word on unsent blocks is not used, as no node is marked as the chain's sequencer")
	default:
		_, d.SaysUnsent = c.heightWhenMet(word)
	}
	for _, trouble := range last.status.Troubles[:min(len(last.status.Troubles), maxTroubles)] {
		d.Problems = append(d.Problems, fmt.Sprintf("it says %.400q", trouble)) // It goes to an operator's terminal.
	}
	return d
}
