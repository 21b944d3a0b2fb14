package seal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/message"
)

// claimsPerCheck keeps each check far below what a validator accepts.
const claimsPerCheck = 256

// blockOf reads a block's messages. Its first few transactions are forced, and are not judged.
func blockOf(payload *engine.Payload, forced int) (checkedBlock, error) {
	claims, err := claimsOf(payload.Transactions[min(forced, len(payload.Transactions)):])
	return checkedBlock{Block: payload.Block, timestamp: payload.Timestamp, claims: claims}, err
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
		checks = append(checks, api.Check{
			AccessList: message.AccessList(some...), MinLevel: g.minLevel,
			Executing: api.Executing{ChainID: g.chain, Timestamp: hexutil.Uint64(timestamp)},
			WaitMS:    hexutil.Uint64((g.blockTime / 8).Milliseconds()), // A moment's doubt should not empty the pool.
		})
	}
	draft := g.newDraft()
	answers, err := g.belay.CheckAll(ctx, checks)
	if err != nil {
		return draft, fmt.Errorf("asking Belay: %w", err)
	}
	for i, claim := range claims {
		answer := answers[i/claimsPerCheck]
		if answer.Verdict != api.Valid {
			return draft, fmt.Errorf("a message got the answer %s: %s", answer.Verdict, answer.Reason)
		}
		draft.Add(api.ChainBlock{ChainID: claim.ChainID}, answer)
	}
	return draft, nil
}

// claimsOf returns the messages that some transactions may consume. The inbox lets a transaction consume only those
// in its access list, and a deposit has no such list.
func claimsOf(transactions []hexutil.Bytes) (claims []message.Claim, err error) {
	for _, encoded := range transactions {
		if engine.IsDeposit(encoded) || !bytes.Contains(encoded, message.Inbox[:]) {
			continue
		}
		var transaction types.Transaction
		if err := transaction.UnmarshalBinary(encoded); err != nil {
			return nil, fmt.Errorf("a transaction names the inbox, and cannot be read: %w", err)
		}
		var entries []common.Hash
		for _, tuple := range transaction.AccessList() {
			if tuple.Address == message.Inbox {
				entries = append(entries, tuple.StorageKeys...)
			}
		}
		if claims, err = message.AppendClaims(claims, entries); err != nil {
			return nil, fmt.Errorf("transaction %v: %w", transaction.Hash(), err)
		}
	}
	return claims, nil
}
