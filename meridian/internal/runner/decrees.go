package runner

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// abandon acts as an operator would. Belay refuses until the chain is silent, so it asks until then.
func (r *run) abandon(ctx context.Context, f *firing) (func() error, error) {
	var notice hexutil.Uint64
	record := history.Abandon{Sent: history.Now(), Chain: f.Chain}
	request := api.AbandonRequest{ChainID: r.plan.Chains[f.Chain].ID, Reason: "the workload says so", By: operator}
	asked, err := r.insist(ctx, "", &notice, "admin_abandonChain", request)
	if err == nil {
		record.Acked, record.Notice = history.Now(), uint64(notice)
	}
	r.record.Write(&record)
	f.record.Detail = fmt.Sprintf("%s gave notice %d", asked, notice)
	return nil, err
}
