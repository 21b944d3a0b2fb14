package main

import (
	"context"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
)

// decree is a command by which an operator ends a wait. It shows what it would do, and asks.
type decree struct {
	*remote
	admin      *client.Admin
	public     *client.Client
	status     api.Status
	reason, by string
}

func decreeing(cmd *cobra.Command, run func(context.Context, decree, []string) error) *cobra.Command {
	reason, by := cmd.Flags().String("reason", "", "why, for the record"), byFlag(cmd)
	addYesFlag(cmd, "go ahead without being asked")
	addListenerFlag(cmd, "rpc")
	return commanding(cmd, func(ctx context.Context, admin *client.Admin, r *remote, args []string) error {
		public, err := r.publicClient()
		if err != nil {
			return err
		}
		defer public.Close()
		status, err := public.Status(ctx)
		if err != nil {
			return err
		}
		return run(ctx, decree{r, admin, public, status, *reason, *by}, args)
	})
}

func needsReason(cmd *cobra.Command) *cobra.Command {
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}

// ifAgreed asks, and then acts.
func (r *remote) ifAgreed(action string, describe func(*output), act func(context.Context) error) error {
	if err := ask(r.cmd, action, describe); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.cmd.Context(), r.timeout) // A person may have taken longer than that to answer.
	defer cancel()
	return act(ctx)
}

// loss shows the blocks that a decree would undo.
func (o *output) loss(deed string, exposure api.Exposure) {
	for _, fall := range exposure.Chains {
		if fall.FirstReplaced != nil {
			o.line("%s undoes these blocks, and any that come to rest on them meanwhile:", deed)
			o.falls(exposure.Chains)
			o.line("This cannot be taken back. But their transactions may return, so users must not send them anew with a new nonce.")
			return
		}
	}
	o.line("%s undoes no block that stands now.", deed)
}

// unseen says what a preview cannot show.
func (o *output) unseen(status api.Status) {
	o.line("Belay cannot see the consumers in blocks that it has yet to read, so more may be undone than is shown.")
	if s := status.Settlement; s.Head == nil || len(s.Problems) > 0 {
		o.line("BELAY CANNOT SEE SETTLEMENT NOW. Blocks that this undoes may be posted, or even final there. Unless it is urgent, mend that first.")
	}
}

// decreed shows what was done, and by which notice.
func (o *output) decreed(done string, notice uint64) error {
	return o.show(map[string]hexutil.Uint64{"notice": hexutil.Uint64(notice)}, func() {
		o.line("%s, by notice %d. To see what was undone: belay notices --after %d", done, notice, max(notice, 1)-1)
	})
}
