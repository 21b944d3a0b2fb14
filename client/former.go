package client

import (
	"context"
	"fmt"

	"github.com/meridian-network/belay/api"
)

// FormerNotices returns the notices that are kept from before the numbers leapt, as they do at a restore, oldest
// first. Later ones may have been lost. They are history, and [Client.FollowNotices] never gives them.
func (c *Client) FormerNotices(ctx context.Context) (all []api.Notice, _ error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, kept := range status.FormerNotices {
		for after := uint64(kept.First) - 1; after < uint64(kept.Last); {
			page, err := c.Notices(ctx, after)
			if err != nil {
				return nil, err
			}
			if len(page) == 0 {
				return nil, fmt.Errorf("%w: notice %d is missing", errBadReply, after+1)
			}
			all, after = append(all, page...), after+uint64(len(page))
		}
	}
	return all, nil
}
