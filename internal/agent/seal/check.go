package seal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
)

// claimsPerCheck keeps each check far below what a validator accepts.
const claimsPerCheck = 256

// blockOf reads a block's messages. Its first few transactions are forced, and are not judged.
func blockOf(payload *engine.Payload, forced int) (checkedBlock, error) {
	block := checkedBlock{Block: payload.Block, timestamp: payload.Timestamp}
	for k := forced; k < len(payload.Transactions); k++ {
		claims, err := engine.ClaimsOf(payload.Transactions[k : k+1])
		if err != nil {
			return block, unfit{err}
		}
		if len(claims) > 0 {
			block.claims = append(block.claims, claims...)
			block.relays = append(block.relays, relay{payload.Transactions[k], claims})
		}
	}
	return block, nil
}

// check returns nil if a block may be sealed now, and keeps its pass.
func (g *Guard) check(ctx context.Context, block checkedBlock) error {
	ctx, cancel := context.WithTimeout(ctx, g.blockTime/2)
	defer cancel()
	for {
		draft, err := g.draft(ctx, block.claims, block.timestamp)
		if err != nil {
			return err
		}
		switch decision := g.belay.BeforeSeal(ctx, draft); {
		case decision.MaySeal(g.blockTime):
			block.notice, block.pass = draft.Notice, decision
			g.sealed.Add(block.Hash, block)
			return nil
		case decision.Err != nil:
			return fmt.Errorf("asking Belay: %w", decision.Err)
		case len(decision.Halted) > 0:
			return fmt.Errorf("messages from %v are halted", decision.Halted)
		case decision.Action != client.Recheck:
			return errors.New("the answer of Belay came too late")
		}
	}
}

// newDraft leaves rebuilds to the part of the agent that obeys.
func (g *Guard) newDraft() client.Draft {
	return client.Draft{ChainID: g.chain, OnBranch: func(api.Block) bool { return false }}
}

// draft fails unless every message is valid.
func (g *Guard) draft(ctx context.Context, claims []message.Claim, timestamp uint64) (client.Draft, error) {
	var checks []api.Check
	for some := range slices.Chunk(claims, claimsPerCheck) {
		checks = append(checks, g.checkOf(some, timestamp))
	}
	draft := g.newDraft()
	answers, err := g.answers(ctx, checks)
	if err != nil {
		return draft, fmt.Errorf("asking Belay: %w", err)
	}
	if slices.ContainsFunc(answers, isYoung) {
		return draft, errTooYoung
	}
	for i, claim := range claims {
		answer := answers[i/claimsPerCheck]
		if answer.Verdict != api.Valid {
			return draft, unfit{fmt.Errorf("a message got the answer %s: %s", answer.Verdict, answer.Reason)}
		}
		draft.Add(api.ChainBlock{ChainID: claim.ChainID}, answer)
	}
	return draft, nil
}

// answers asks again, with a short wait, if a check gets retry: a moment's doubt should not empty the pool.
// A message that is too young, or halted, would take all of that wait, and is left for a later block at once.
func (g *Guard) answers(ctx context.Context, checks []api.Check) ([]api.Answer, error) {
	answers, err := g.belay.CheckAll(ctx, checks)
	isRetry := func(a api.Answer) bool { return a.Verdict == api.Retry }
	outlastsTheWait := func(a api.Answer) bool { return isYoung(a) || a.Reason == api.ReasonHalted }
	if err == nil && (!slices.ContainsFunc(answers, isRetry) || slices.ContainsFunc(answers, outlastsTheWait)) {
		return answers, nil
	}
	for k := range checks {
		checks[k].WaitMS = hexutil.Uint64((g.blockTime / 8).Milliseconds())
	}
	return g.belay.CheckAll(ctx, checks)
}

func (g *Guard) checkOf(claims []message.Claim, timestamp uint64) api.Check {
	executing := api.Executing{ChainID: g.chain, Timestamp: hexutil.Uint64(timestamp)}
	return api.Check{AccessList: message.AccessList(claims...), MinLevel: g.minLevel, Executing: executing}
}

var errTooYoung = putOff{error: errors.New("a message is too young for its route")}

func isYoung(answer api.Answer) bool { return answer.Reason == api.ReasonTooYoung }
