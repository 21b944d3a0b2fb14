package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

func actsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "acts",
		Short: "Show what operators have done: who, when and why",
		Long: `Show what operators have done, oldest first. Any admin credential will do.

The credential is what the caller proved. BY and REASON are only what the caller said.`,
		Example: "  belay acts --config belay.yaml\n  belay acts --last 0 --json --config belay.yaml",
	}
	last := cmd.Flags().Uint("last", 50, "how many of the newest to show, or 0 for all that are kept")
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, _ []string) error {
		acts, err := newestActs(ctx, admin, cmp.Or(*last, math.MaxUint))
		if err != nil {
			return err
		}
		slices.Reverse(acts)
		return r.show(acts, func() {
			r.row("ACT", "AT", "CREDENTIAL", "BY", "REASON", "WHAT")
			for _, a := range acts {
				r.row(uint64(a.Number), a.At.Format(time.RFC3339), cmp.Or(a.Credential, "-"),
					strconv.Quote(a.By), strconv.Quote(a.Reason), deedText(a))
			}
		})
	})
}

func newestActs(ctx context.Context, admin *client.Admin, limit uint) ([]api.RecordedAct, error) {
	acts := []api.RecordedAct{}
	for before := uint64(0); uint(len(acts)) < limit; before = uint64(acts[len(acts)-1].Number) {
		page, err := admin.Acts(ctx, before)
		if err != nil || len(page) == 0 {
			return acts, err
		}
		acts = append(acts, page...)
	}
	return acts[:limit], nil
}

func deedText(a api.RecordedAct) string {
	text := strings.TrimSpace(strings.TrimPrefix(a.Method, "admin_") + " " + a.Detail)
	if a.Halt != 0 {
		text += fmt.Sprintf(", giving halt %d", a.Halt)
	}
	if a.Notice != 0 {
		text += fmt.Sprintf(", giving notice %d", a.Notice)
	}
	if a.Unfinished {
		text += ", NOT KNOWN TO HAVE FINISHED"
	}
	return text
}

// attributed gives a command the flags that [attribution] reads.
func attributed(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().String("reason", "", "why, for the record")
	byFlag(cmd)
	return cmd
}

func attribution(cmd *cobra.Command) api.Attribution {
	return api.Attribution{By: cmd.Flag("by").Value.String(), Reason: cmd.Flag("reason").Value.String()}
}
