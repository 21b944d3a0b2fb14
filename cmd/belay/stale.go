package main

import (
	"cmp"
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// showStale follows a read that has failed. If that was for want of a quorum, it shows what the validator last knew,
// and what is wrong. The command fails all the same.
func (o *output) showStale(ctx context.Context, c *client.Client, failure error, describe func(api.LastKnown)) error {
	if !isRetry(failure) {
		return failure
	}
	known, err := c.LastKnown(ctx)
	if err != nil {
		return failure
	}
	return cmp.Or(o.show(known, func() {
		if len(known.Status.Diagnosis) > 0 {
			o.diagnosis(known.Status)
		}
		if known.AsOf.IsZero() {
			o.line("This validator has no state to show.\n")
			return
		}
		o.line("STALE: this was last confirmed at %s, and may be wrong now.\n", timeText(known.AsOf))
		describe(known)
		o.line("")
	}), failure)
}
