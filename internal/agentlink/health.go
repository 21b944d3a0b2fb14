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

// NeedsCheck reports whether the last Check failed, or is old.
func (c *Client) NeedsCheck() bool {
	last := c.checked.Load()
	return last == nil || last.err != nil || time.Since(last.at) >= checkPace
}

// Check asks the agent how it is, for [Client.Describe]. Regular calls also keep a connection ready for [Client.Unsent].
//
// It is given a block that is known to be posted. If the agent says that it never released that one, the batcher has
// another source, and the agent's word is not taken again until it has restarted.
func (c *Client) Check(ctx context.Context, postedNumber, postedTimestamp uint64) {
	status, err := c.Status(ctx)
	if status.Released.Excludes(postedNumber, postedTimestamp, time.Now()) {
		c.disproved.Store(status.Released)
	}
	c.checked.Store(&checkup{status, err, time.Now()})
}

// ServesReceipts is false if the last Check failed, or found that part of the agent off.
func (c *Client) ServesReceipts() bool {
	last := c.checked.Load()
	return last == nil || last.status.Receipts
}

// bypassed reports whether a word comes from a process that has been found wrong.
func (c *Client) bypassed(word *Released) bool {
	disproved := c.disproved.Load()
	return word != nil && disproved != nil && word.Timestamp == disproved.Timestamp
}

// Describe returns what the last Check found, or nil before the first.
// The gate takes an agent's word only for a chain whose sequencer's node is marked.
func (c *Client) Describe(sequencerMarked bool) *api.AgentStatus {
	last := c.checked.Load()
	if last == nil {
		return nil
	}
	d := &api.AgentStatus{Name: c.Config.Address, Reached: last.err == nil, HeldBlocks: hexutil.Uint64(last.status.HeldBlocks)}
	switch word := last.status.Released; {
	case last.err != nil:
		d.Problems = append(d.Problems, "it cannot be reached: "+last.err.Error())
	case word == nil:
	case c.bypassed(word):
		d.Problems = append(d.Problems, "a block was posted that it never released, so its sole_source is false")
	case !sequencerMarked:
		d.Problems = append(d.Problems, "its word on unsent blocks is not used, as no node is marked as the chain's sequencer")
	default:
		d.SaysUnsent = true
	}
	for _, trouble := range last.status.Troubles[:min(len(last.status.Troubles), maxTroubles)] {
		d.Problems = append(d.Problems, fmt.Sprintf("it says %.400q", trouble)) // It goes to an operator's terminal.
	}
	return d
}
