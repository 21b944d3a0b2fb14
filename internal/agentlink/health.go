package agentlink

import (
	"context"
	"errors"
	"fmt"
	"net"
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

// Check asks the agent how it is, for [Client.Describe].
func (c *Client) Check(ctx context.Context) {
	status, err := c.Status(ctx)
	c.checked.Store(&checkup{status, err, time.Now()})
}

// ServesReceipts is false if the last Check failed, or found that part of the agent off.
func (c *Client) ServesReceipts() bool {
	last := c.checked.Load()
	return last == nil || last.status.Receipts
}

// WasLate reports whether the last Check failed only by running out of time.
func (c *Client) WasLate() bool {
	last := c.checked.Load()
	if last == nil {
		return false
	}
	failure, ofNetwork := errors.AsType[net.Error](last.err)
	return ofNetwork && failure.Timeout()
}

// Describe returns what the last Check found, or nil before the first.
func (c *Client) Describe() *api.AgentStatus {
	last := c.checked.Load()
	if last == nil {
		return nil
	}
	d := &api.AgentStatus{Name: c.Config.Address, Reached: last.err == nil, HeldBlocks: hexutil.Uint64(last.status.HeldBlocks)}
	d.AgentParts = last.status.Parts
	if last.err != nil {
		d.Problems = append(d.Problems, "it cannot be reached: "+last.err.Error())
	}
	for _, trouble := range last.status.Troubles[:min(len(last.status.Troubles), maxTroubles)] {
		d.Problems = append(d.Problems, fmt.Sprintf("it says %.400q", trouble)) // It goes to an operator's terminal.
	}
	return d
}
