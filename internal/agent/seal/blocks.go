package seal

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// noteForkchoice learns which block the node begins to build, and which it has published.
func (g *Guard) noteForkchoice(c call, issued int64, result json.RawMessage) {
	var recipe engine.Recipe
	c.param(0, &recipe.Choice)
	c.param(1, &recipe.Attributes)
	g.requested.Add(recipe.Choice.Head, struct{}{})
	var begun struct {
		PayloadID     string
		PayloadStatus struct{ Status string }
	}
	if json.Unmarshal(result, &begun) == nil && begun.PayloadID != "" && recipe.Attributes != nil {
		g.building.Add(begun.PayloadID, recipe)
	}
	if begun.PayloadStatus.Status != "VALID" {
		return
	}
	g.chosen = datedHead{hash: recipe.Choice.Head, since: g.clock.atLeast(issued)}
	g.parents.Remove(g.chosen.hash)
	if g.chosen.hash != g.head.hash {
		g.sawABlock.Store(true)
	}
	if block, _ := g.sealed.Get(recipe.Choice.Head); g.sealed.Remove(recipe.Choice.Head) && g.hasKey {
		select {
		case g.published <- block:
		default: // The block still falls with its sources, once its receipts are read.
		}
	}
}

// recipeOf returns what the sequencer asked for, unless that was before the agent's start.
func (g *Guard) recipeOf(getPayload call) (recipe engine.Recipe, known bool) {
	var id string
	getPayload.param(0, &id)
	return g.building.Get(id)
}

// maySeal takes the outcome of a fetched block's check.
func (g *Guard) maySeal(err error) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil {
		g.emptiedInARow = 0
		return true
	}
	g.emptiedInARow, g.emptiedFor = g.emptiedInARow+1, err
	g.emptied.Add(1)
	g.logger.Warn("the next block gets no messages", "reason", err)
	g.evict("a block could not be sealed: " + err.Error())
	return false
}

// checkFetched says why a fetched block must be begun anew, or else why its messages may not be sealed.
func (g *Guard) checkFetched(ctx context.Context, c call, envelope json.RawMessage) (orphaned, refusal error) {
	payload, err := engine.ParsePayload(envelope)
	if err != nil {
		return nil, err
	}
	if err := g.noteFetched(ctx, payload); err != nil {
		return err, nil
	}
	// The sequencer builds blocks from batches by the same calls. Their transactions are forced, and must pass.
	recipe, _ := g.recipeOf(c)
	refusal = g.checkPayload(ctx, payload, len(recipe.Attributes.Forced()))
	return g.refuseIfOrphaned(ctx, payload.Block.Hash), refusal // The block may have been held for its parent's fate.
}

func (g *Guard) checkPayload(ctx context.Context, payload *engine.Payload, forced int) error {
	block, err := blockOf(payload, forced)
	if err != nil || len(block.claims) == 0 {
		g.sealed.Remove(block.Hash) // The same block may once have come from the pool.
		return err
	}
	if err = g.check(ctx, block); err == nil && g.holdForBranch(ctx, block.Hash) {
		g.sealed.Remove(block.Hash)
		err = g.check(ctx, block)
	}
	if err == nil {
		err = g.refuseIfDoubted(block.Hash)
	}
	if err == nil {
		g.passed.Add(1)
	}
	return err
}

// judgeFetched returns the reply to a call of engine_getPayload, if that must be another than the node's.
func (g *Guard) judgeFetched(ctx context.Context, c call, envelope json.RawMessage) (_ reply, replaced bool) {
	refusal := func(text string) reply {
		return reply{Version: "2.0", ID: c.ID, Error: &api.Error{Code: codeUnknownPayload, Message: text}}
	}
	orphaned, err := g.checkFetched(ctx, c, envelope)
	if orphaned != nil {
		g.logger.Warn("a block was not passed on", "reason", orphaned)
		return refusal(orphaned.Error()), true
	}
	if err == nil {
		g.maySeal(nil)
		return reply{}, false
	}
	r := g.refillOf(ctx, c, envelope)
	payload, err := g.buildWithoutStuck(ctx, r, err)
	if !g.maySeal(err) {
		if payload, err = g.buildWithoutMessages(ctx, r); err != nil {
			return refusal("the block's messages may not be sealed, and " + err.Error()), true
		}
	}
	g.parents.Add(payload.Block.Hash, payload.Parent)
	return reply{Version: "2.0", ID: c.ID, Result: payload.Envelope}, true
}

// buildWith builds a fetched block again, with just some transactions after the forced ones.
func (g *Guard) buildWith(ctx context.Context, c call, pooled []hexutil.Bytes) (_ *engine.Payload, err error) {
	recipe, known := g.recipeOf(c)
	if !known {
		return nil, errors.New("the agent did not see it begun")
	}
	if recipe.Version, err = strconv.Atoi(strings.TrimPrefix(c.Method, getPayloadPrefix)); err != nil {
		return nil, err
	}
	head, err := g.node.Head(ctx)
	if err != nil {
		return nil, err
	}
	if head.Hash != recipe.Choice.Head { // To build there again would move the head back.
		return nil, errors.New("its parent is no longer the head")
	}
	recipe.Choice = engine.Forkchoice{Head: head.Hash} // The safe and the finalized head may have risen since.
	onParent := func(context.Context) (engine.Expected, error) { return engine.Expected{Block: head}, nil }
	if len(pooled) > 0 {
		recipe.Attributes = recipe.Attributes.Forcing(append(recipe.Attributes.Forced(), pooled...))
	}
	return g.node.Build(ctx, onParent, recipe)
}
