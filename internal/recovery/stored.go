package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/raftlog"
)

// An entry of the log is stored once any voter's copy has it. The store is down only if it is so for most voters, and
// none that is heard is still writing: one whose own writes fail may just be cut off, or have bad credentials. So a
// validator that has not stored an entry itself asks the voters. A reader writes nothing, and always asks.

// StoredPath gives a voter's [copyState] for the entry in the parameters history and index.
const StoredPath = "/stored"

// askVotersPace is how soon the voters are asked again.
const askVotersPace = 50 * time.Millisecond

// copyState says whether a voter has stored an entry of the log.
type copyState string

const (
	copyStored  copyState = "stored"
	copyPending copyState = "pending"
	// copyNone is for a voter whose store is down, or that writes no copy.
	copyNone copyState = "none"
	// copyUnknown is for a validator that does not serve in the entry's history, and so has not tried the store.
	copyUnknown copyState = "unknown"
)

// awaitStored waits until a restore would find the log up to an index, or the store is down. It fails if ctx ends first.
func (c *LogCopy) awaitStored(ctx context.Context, index uint64) error {
	for {
		snapshot := c.replica.Load()
		if snapshot.Drill() {
			return nil
		}
		state := c.ownState(ctx, snapshot.Generation, index)
		if state == copyNone || state == copyUnknown {
			state = c.askVoters(ctx, snapshot.Generation, index, state)
		}
		if state != copyPending {
			return nil
		} else if !sleep.For(ctx, askVotersPace) {
			return ctx.Err()
		}
	}
}

// ownState waits for this validator's writes. They are pending if ctx ends first.
func (c *LogCopy) ownState(ctx context.Context, history, index uint64) copyState {
	switch {
	case c.agreed.Admission().Generation != history:
		return copyUnknown
	case c.replica.Load().Generation != history, c.Writer.AwaitStored(ctx, index) != nil:
		return copyPending
	case c.Writer.HasStored(index):
		return copyStored
	}
	return copyNone
}

// askVoters is for a validator that will not store an entry itself, and is given its own state.
func (c *LogCopy) askVoters(ctx context.Context, history, index uint64, own copyState) copyState {
	asked, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	heard, path := map[copyState]int{}, fmt.Sprint(StoredPath, "?history=", history, "&index=", index)
	hear := func(state copyState) {
		mu.Lock()
		defer mu.Unlock()
		heard[state]++
	}
	voters := slices.DeleteFunc(slices.Clone(c.agreed.Members()), func(m raftlog.Member) bool { return !m.Voter })
	for _, member := range voters {
		if member.Name == c.name {
			hear(own)
			continue
		}
		asking.Go(func() {
			state := copyPending
			switch err := c.peers().Ask(asked, member.Peer, path, &state); {
			case errors.Is(err, cluster.ErrPeerGone):
				return
			case errors.Is(err, cluster.ErrPeerRefuses): // 12f1ce31 has no such path.
				state = copyNone
			case state == copyStored:
				cancel()
			}
			hear(state)
		})
	}
	switch asking.Wait(); {
	case heard[copyStored] > 0:
		return copyStored
	case 2*heard[copyNone] > len(voters) && heard[copyPending] == 0 && ctx.Err() == nil:
		return copyNone
	}
	return copyPending
}

// ServeStored answers a peer at [StoredPath].
func (c *LogCopy) ServeStored(w http.ResponseWriter, r *http.Request) {
	history, badHistory := strconv.ParseUint(r.URL.Query().Get("history"), 10, 64)
	index, badIndex := strconv.ParseUint(r.URL.Query().Get("index"), 10, 64)
	if err := errors.Join(badHistory, badIndex); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), storedTimeout)
	defer cancel()
	_ = json.NewEncoder(w).Encode(c.ownState(ctx, history, index)) // The asker notices a short body.
}
