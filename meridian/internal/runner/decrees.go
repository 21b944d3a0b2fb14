package runner

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// abandon acts as an operator would. Belay refuses until the chain is silent, so it asks until then.
func (r *run) abandon(ctx context.Context, f *firing) (func() error, error) {
	record := history.Abandon{Sent: history.Now(), Chain: f.Chain}
	defer r.record.Write(&record)
	return nil, r.askToAbandon(ctx, f, &record)
}

// forceAbandon abandons a chain that may be heard, and readmits it when the event is over.
func (r *run) forceAbandon(ctx context.Context, f *firing) (func() error, error) {
	record := history.Abandon{Sent: history.Now(), Chain: f.Chain, Force: true}
	readmit := func(n *node) error {
		return r.call(ctx, n, adminService, nil, "admin_readmitChain", api.ReadmitRequest{ChainID: r.plan.Chains[f.Chain].ID, By: operator})
	}
	return func() error {
		defer r.record.Write(&record)
		record.ReadmitSent = history.Now()
		err := r.decree(ctx, f.Chain, func(s api.ChainStatus) bool { return !s.Forced }, readmit)
		if err == nil {
			record.ReadmitAcked = history.Now()
		}
		return err
	}, r.askToAbandon(ctx, f, &record)
}

func (r *run) askToAbandon(ctx context.Context, f *firing, record *history.Abandon) error {
	request := api.AbandonRequest{ChainID: r.plan.Chains[f.Chain].ID, Reason: "the workload says so", By: operator, Force: record.Force}
	inForce := func(s api.ChainStatus) bool { return s.Abandoned && (s.Forced || !record.Force) }
	f.record.Detail = "a status shows it"
	return r.decree(ctx, f.Chain, inForce, func(n *node) error {
		var notice hexutil.Uint64
		err := r.call(ctx, n, adminService, &notice, "admin_abandonChain", request)
		if err == nil {
			record.Acked, record.Notice = history.Now(), uint64(notice)
			f.record.Detail = fmt.Sprintf("%s gave notice %d", n.name, notice)
		}
		return err
	})
}

// decree asks until that succeeds, or the chain's status shows it in force.
// An attempt may take effect and lose its reply, and Belay then refuses the next.
func (r *run) decree(ctx context.Context, chain int, inForce func(api.ChainStatus) bool, ask func(*node) error) error {
	return r.inTurn(ctx, "", func(n *node) error {
		err := ask(n)
		if err == nil {
			return nil
		}
		if status, failed := r.chainStatus(ctx, n, chain); failed == nil && inForce(status) {
			return nil
		}
		return err
	})
}

// void makes one of the newest blocks that Belay has of a chain invalid. If that fails, it chooses again.
func (r *run) void(ctx context.Context, f *firing) (func() error, error) {
	return nil, r.inTurn(ctx, "", func(n *node) error {
		block, err := r.newest(ctx, n, f.Chain, uint64(f.Depth))
		if err != nil {
			return err
		}
		var notice hexutil.Uint64
		record := history.Void{Sent: history.Now(), Chain: f.Chain, Block: block}
		defer r.record.Write(&record)
		request := api.VoidRequest{ChainID: r.plan.Chains[f.Chain].ID, Hash: block.Hash, Reason: "the workload says so", By: operator}
		if err := r.call(ctx, n, adminService, &notice, "admin_voidBlock", request); err != nil {
			return err
		}
		record.Acked, record.Notice = history.Now(), uint64(notice)
		f.record.Detail = fmt.Sprintf("%s voided %v, with notice %d", n.name, block, notice)
		return nil
	})
}

// newest returns the lowest of a chain's depth newest blocks that is not finalized, as a validator has them.
func (r *run) newest(ctx context.Context, n *node, chain int, depth uint64) (api.Block, error) {
	status, err := r.chainStatus(ctx, n, chain)
	if err != nil {
		return api.Block{}, err
	}
	head, final := status.Heads.LocalUnsafe, status.Heads.Finalized
	if head == nil || final == nil || head.Number == final.Number {
		return api.Block{}, errors.New("it vouches for no block that is not finalized")
	}
	var report api.BlockReport
	err = r.call(ctx, n, rpcService, &report, "belay_block", status.ChainID, hexutil.Uint64(head.Number+1-min(depth, head.Number-final.Number)))
	return report.Block, err
}

func (r *run) chainStatus(ctx context.Context, n *node, chain int) (api.ChainStatus, error) {
	var status api.Status
	if err := r.call(ctx, n, rpcService, &status, "belay_status"); err != nil {
		return api.ChainStatus{}, err
	}
	for _, c := range status.Chains {
		if c.ChainID == r.plan.Chains[chain].ID {
			return c, nil
		}
	}
	return api.ChainStatus{}, fmt.Errorf("%s does not know chain %d", n.name, chain)
}
