package seal

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
)

// noteForkchoice learns which block the node begins to build, and which it has published.
func (g *Guard) noteForkchoice(c call, issued int64, result json.RawMessage) {
	var recipe engine.Recipe
	c.param(0, &recipe.Choice)
	c.param(1, &recipe.Attributes)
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
	g.chosen = datedHead{recipe.Choice.Head, g.clock.atLeast(issued)}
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

// maySeal judges the block that a call of engine_getPayload gave.
func (g *Guard) maySeal(ctx context.Context, c call, envelope json.RawMessage) bool {
	err := g.checkFetched(ctx, c, envelope)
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

func (g *Guard) checkFetched(ctx context.Context, c call, envelope json.RawMessage) error {
	payload, err := engine.ParsePayload(envelope)
	if err != nil {
		return err
	}
	// The sequencer builds blocks from batches by the same calls. Their transactions are forced, and must pass.
	recipe, _ := g.recipeOf(c)
	block, err := blockOf(payload, len(recipe.Attributes.Forced()))
	if err != nil || len(block.claims) == 0 {
		g.sealed.Remove(block.Hash) // The same block may once have come from the pool.
		return err
	}
	if err = g.check(ctx, block); err == nil {
		g.passed.Add(1)
	}
	return err
}

// judgeFetched returns the reply to a call of engine_getPayload, if that must be another than the node's.
func (g *Guard) judgeFetched(ctx context.Context, c call, envelope json.RawMessage) (_ reply, replaced bool) {
	refusal := func(text string) reply {
		return reply{Version: "2.0", ID: c.ID, Error: &api.Error{Code: codeUnknownPayload, Message: text}}
	}
	if err := g.noteFetched(ctx, envelope); err != nil {
		g.logger.Warn("a block was not passed on", "reason", err)
		return refusal(err.Error()), true
	}
	if g.maySeal(ctx, c, envelope) {
		return reply{}, false
	}
	payload, err := g.buildAgain(ctx, c, envelope)
	if err != nil {
		return refusal("the block's messages may not be sealed, and " + err.Error()), true
	}
	g.parents.Add(payload.Block.Hash, payload.Parent)
	return reply{Version: "2.0", ID: c.ID, Result: payload.Envelope}, true
}

func (g *Guard) buildAgain(ctx context.Context, c call, envelope json.RawMessage) (_ *engine.Payload, err error) {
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
	forced := recipe.Attributes.Forced()
	if plain := plainTransactions(envelope, len(forced)); len(plain) > 0 {
		fuller := recipe
		fuller.Attributes = recipe.Attributes.Forcing(append(forced, plain...))
		payload, err := g.node.Build(ctx, onParent, fuller)
		if err == nil {
			return payload, nil
		}
		g.logger.Warn("the block's other transactions need its messages, so it gets only its deposits", "error", err)
	}
	return g.node.Build(ctx, onParent, recipe)
}
