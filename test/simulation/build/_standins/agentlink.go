package agentlink

import (
	"context"

	"github.com/meridian-network/belay/test/simulation/sched"
)

type agents interface {
	AskAgent(ctx context.Context, address string) (Status, error)
}

func (c *Client) Status(ctx context.Context) (Status, error) {
	ctx, cancel := sched.WithTimeout(ctx, callTimeout)
	defer cancel()
	return sched.Host[agents]().AskAgent(ctx, c.Config.Address)
}
