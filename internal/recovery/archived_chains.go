package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// NoteChain tells the archive, if there is one, of a chain that is about to be added.
func (c *LogCopy) NoteChain(ctx context.Context, state *safety.State, id message.ChainID) error {
	if c.store == nil || state.Drill() {
		return nil
	}
	return archiveNeeded(c.store.NoteChain(ctx, state.Network().Key, id))
}

// LackedChains returns the chains that the archive was told of, and that a restored state lacks.
func (c *LogCopy) LackedChains(ctx context.Context, state *safety.State) ([]message.ChainID, error) {
	if c.store == nil || state.Drill() {
		return nil, nil
	}
	noted, err := c.store.NotedChains(ctx, state.Network().Key)
	return slices.DeleteFunc(noted, func(id message.ChainID) bool {
		_, known := state.IndexOf(id)
		return known
	}), archiveNeeded(err)
}

func archiveNeeded(err error) error {
	if err == nil {
		return nil
	}
	return &api.Error{Code: api.CodeRetry, Message: fmt.Sprint("the archive must know of every added chain, and it fails: ", err)}
}
