package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// recentNotices is how many are shown unless a cursor is given.
const recentNotices = 10

func noticesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "notices",
		Short:   "Show the cascades, in order",
		Example: "  belay notices\n  belay notices --after 41 --follow --json",
	}
	cursor := cmd.Flags().Uint64("after", 0, "begin after this `NUMBER` (default: the last ten)")
	// --follow prints each new notice as it comes. No gain was measured. It is off by default, so that the command ends. Give it to
	// watch for cascades. No journal entry covers it: see `belay notices --help`.
	follow := cmd.Flags().BoolP("follow", "f", false, "go on, until interrupted")
	return asking(cmd, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		after := *cursor
		if !cmd.Flags().Changed("after") {
			var err error
			if after, err = cursorBefore(ctx, c, recentNotices); err != nil {
				return err
			}
		}
		if *follow {
			return r.followNotices(cmd.Context(), c, after)
		}
		return r.listNotices(ctx, c, after)
	})
}

// cursorBefore returns the cursor after which come the last few notices.
func cursorBefore(ctx context.Context, c *client.Client, few uint64) (uint64, error) {
	status, err := c.Status(ctx)
	return max(max(uint64(status.Notice), few)-few, max(uint64(status.OldestNotice), 1)-1), err
}

// eachNotice visits the notices after a cursor, up to the latest.
func eachNotice(ctx context.Context, c *client.Client, after uint64, visit func(api.Notice) error) error {
	for {
		notices, err := c.Notices(ctx, after)
		if err != nil || len(notices) == 0 {
			return err
		}
		for _, notice := range notices {
			if err := visit(notice); err != nil {
				return err
			}
			after = uint64(notice.Number)
		}
	}
}

func (o *output) listNotices(ctx context.Context, c *client.Client, after uint64) error {
	shown := false
	err := eachNotice(ctx, c, after, func(notice api.Notice) error {
		shown = true
		return o.notice(notice)
	})
	if err == nil && !shown {
		o.progress("No notices.")
	}
	return err
}

func (o *output) followNotices(ctx context.Context, c *client.Client, after uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var showErr error
	err := c.FollowNotices(ctx, after, func(notice api.Notice) {
		if err := o.notice(notice); err != nil {
			showErr = err
			cancel()
		}
	})
	if errors.Is(err, context.Canceled) || ctx.Err() != nil {
		return showErr
	}
	return err
}

func (o *output) notice(notice api.Notice) error {
	return o.show(notice, func() {
		o.line("Notice %d: %s at %s", notice.Number, notice.Cause, chainBlockText(notice.Fault))
		if !notice.Time.IsZero() {
			o.line("Issued %s.", timeText(notice.Time))
		}
		o.ring(notice.Ring)
		o.falls(notice.Chains)
		o.line("")
	})
}

// ring shows a cycle, in which each block waits for the next, and the last for the first.
func (o *output) ring(blocks []api.ChainBlock) {
	for i, b := range blocks {
		corner, needs := "│ ", ", which needs a log of"
		if i == 0 {
			corner, needs = "┌>", " needs a log of"
		}
		o.line("  %s %s%s", corner, chainBlockText(b), needs)
	}
	if len(blocks) > 0 {
		o.line("  └─ the first again")
	}
}

func (o *output) falls(falls []api.Fall) {
	if len(falls) == 0 {
		o.line("No chain is touched.")
		return
	}
	o.row("CHAIN", "BLOCKS", "REBUILD ON", "MESSAGES LOST", "CROSS-SAFE", "THROUGH")
	for _, fall := range falls {
		blocks, safe, via := "-", "stands", "-"
		if fall.FirstReplaced != nil && fall.LastReplaced != nil {
			blocks = fmt.Sprintf("%d..%d", fall.FirstReplaced.Number, fall.LastReplaced.Number)
		}
		if before, after := fall.Old.CrossSafe, fall.New.CrossSafe; before != nil && after != nil && after.Number < before.Number {
			safe = fmt.Sprintf("falls from %d to %d", before.Number, after.Number)
		}
		if fall.Via != nil {
			via = chainBlockText(*fall.Via)
		}
		lost := fmt.Sprint(uint64(fall.MessagesLost))
		if fall.BlocksUncounted > 0 {
			lost += "+"
		}
		o.row(fall.ChainID, blocks, blockText(fall.RebuildOn), lost, safe, via)
	}
}
