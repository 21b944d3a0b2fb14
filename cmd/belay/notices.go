package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	// --follow prints each new notice as it comes. It is off by default, so that the command ends. Give it to watch for
	// cascades. See journal/switches.md and `belay notices --help`.
	follow := cmd.Flags().BoolP("follow", "f", false, "go on, until interrupted")
	return asking(cmd, func(ctx context.Context, c *client.Client, r *remote, _ []string) error {
		after, hasCursor := *cursor, cmd.Flags().Changed("after")
		if hasCursor && *follow {
			return r.followNotices(cmd.Context(), c, after)
		}
		status, err := c.Status(ctx)
		if err != nil {
			return r.showStale(ctx, c, err, r.staleNotices)
		}
		if !hasCursor {
			after = cursorBefore(status, recentNotices)
		}
		shown := false
		after, leapt, err := eachNotice(ctx, c, status, after, func(notice api.Notice) error {
			shown = true
			return r.notice(notice)
		})
		switch {
		case err != nil:
			return err
		case *follow:
			return r.followNotices(cmd.Context(), c, after)
		case leapt != 0 && hasCursor: // A script with a cursor must not miss the gap.
			return fmt.Errorf("any notices between %d and the next that is kept were lost, in a restore or with the voters' disks", leapt)
		case !shown:
			r.progress("No notices.")
		}
		return nil
	})
}

// cursorBefore returns the cursor after which come the last few notices, counting those from before a restore.
func cursorBefore(status api.Status, few uint64) (after uint64) {
	for _, kept := range slices.Backward(keptNotices(status)) {
		count := min(few, uint64(kept.Last+1-kept.First))
		after, few = uint64(kept.Last)-count, few-count
		if few == 0 {
			break
		}
	}
	return after
}

// keptNotices lists the ranges of notices that a cluster keeps. The last is the one that grows, and may be empty.
func keptNotices(status api.Status) []api.NoticeRange {
	return append(slices.Clip(status.FormerNotices), api.NoticeRange{First: max(status.OldestNotice, 1), Last: status.Notice})
}

// eachNotice visits the notices after a cursor, up to the latest, and returns the cursor to go on from.
// It goes on where the numbers leap. leapt is then the last notice before the first leap, and otherwise zero.
func eachNotice(ctx context.Context, c *client.Client, status api.Status, after uint64, visit func(api.Notice) error) (next, leapt uint64, _ error) {
	kept := keptNotices(status)
	for {
		endsHere := func(former api.NoticeRange) bool { return uint64(former.Last) == after }
		if k := slices.IndexFunc(status.FormerNotices, endsHere); k >= 0 {
			after, leapt = uint64(kept[k+1].First)-1, cmp.Or(leapt, after)
		}
		notices, err := noticesAfter(ctx, c, status, after)
		if err != nil || len(notices) == 0 {
			return after, leapt, err
		}
		for _, notice := range notices {
			if err := visit(notice); err != nil {
				return after, leapt, err
			}
			after = uint64(notice.Number)
		}
	}
}

// noticesAfter returns the next few notices after a cursor, with no gap, even if they are from before a restore.
func noticesAfter(ctx context.Context, c *client.Client, status api.Status, after uint64) ([]api.Notice, error) {
	for _, former := range status.FormerNotices {
		if uint64(former.First) <= after+1 && after < uint64(former.Last) {
			notices, err := c.FormerNotices(ctx, after)
			return slices.DeleteFunc(notices, func(n api.Notice) bool { return n.Number > former.Last }), err
		}
	}
	return c.Notices(ctx, after)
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
	return o.show(notice, func() { o.describeNotice(notice) })
}

func (o *output) staleNotices(known api.LastKnown) {
	for _, notice := range known.Notices {
		o.describeNotice(notice)
	}
}

func (o *output) describeNotice(notice api.Notice) {
	o.line("Notice %d: %s at %s", notice.Number, notice.Cause, o.chainBlockText(notice.Fault))
	if !notice.Time.IsZero() {
		o.line("Issued %s.", timeText(notice.Time))
	}
	if notice.BeforeRestore {
		o.line("From before the restore: it is history, and no order. `belay status` shows any rebuild that is owed now.")
	}
	o.ring(notice.Ring)
	o.falls(notice.Chains)
	o.line("")
}

// ring shows a cycle, in which each block waits for the next, and the last for the first.
func (o *output) ring(blocks []api.ChainBlock) {
	for i, b := range blocks {
		corner, needs := "│ ", ", which needs a log of"
		if i == 0 {
			corner, needs = "┌>", " needs a log of"
		}
		o.line("  %s %s%s", corner, o.chainBlockText(b), needs)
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
			safe = fmt.Sprintf("moves back from %d to %d", before.Number, after.Number)
		}
		if fall.Via != nil {
			via = o.chainBlockText(*fall.Via)
		}
		lost := fmt.Sprint(uint64(fall.MessagesLost))
		if fall.BlocksUncounted > 0 {
			lost += "+"
		}
		o.row(o.label(fall.ChainID), blocks, blockText(fall.RebuildOn), lost, safe, via)
	}
}
