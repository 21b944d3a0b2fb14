package retention

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// mayHaveOnlyCopies reports whether the validators may hold logs of a chain that its nodes would not serve again.
func (k *Keeper) mayHaveOnlyCopies(chain safety.ChainSpec) bool {
	for range k.Fallen(chain.ID) {
		return true
	}
	return k.Unserved(chain.ID)
}

// stillCopying says, if it is so, that this validator lacks logs which only its peers have. None of their disks may be replaced meanwhile.
func (k *Keeper) stillCopying(lacks func(*fill.Filler, message.ChainID) bool) string {
	f := k.Sources()
	if f == nil {
		return "it has yet to open its log index"
	}
	for _, spec := range k.Replica.Load().Network().Chains {
		if lacks(f.Logs.Filler, spec.ID) {
			return fmt.Sprintf("it is still copying the logs of chain %s from its peers, which may have the only copies", spec.ID)
		}
	}
	return ""
}

// peersHeardWithin is how long a validator that has just opened its index may take to hear a peer that is running.
const peersHeardWithin = time.Second

// NotReady says why a new disk is not yet ready, or is empty. A chain that is added once it has been ready does
// not count: every validator would lack that at the same time.
func (k *Keeper) NotReady() string {
	state, lacks := k.Replica.Load(), k.lacksAtStart()
	why := k.stillCopying(func(f *fill.Filler, chain message.ChainID) bool {
		then := k.readyWith.Load()
		isIt := func(spec safety.ChainSpec) bool { return spec.ID == chain }
		return lacks(f, chain) && (then == nil || slices.ContainsFunc(then.Chains, isIt))
	})
	if why == "" {
		k.readyWith.CompareAndSwap(nil, state.Network())
	}
	return why
}

// lacksAtStart returns the test of whether a new disk is not yet ready. Only one that has nobody to copy from need not wait.
func (k *Keeper) lacksAtStart() func(*fill.Filler, message.ChainID) bool {
	if f := k.Sources(); f != nil && expectsPeer(k.Name, k.Log.Members(), time.Since(f.Opened)) {
		return (*fill.Filler).Uncopied
	}
	return (*fill.Filler).Copying
}

// expectsPeer reports whether a validator that has a quorum may have a running peer, though it hears none. Unless it is the only voter, it must have.
func expectsPeer(name string, members []raftlog.Member, running time.Duration) bool {
	return slices.ContainsFunc(members, func(m raftlog.Member) bool { return m.Name != name && (m.Voter || running < peersHeardWithin) })
}

const (
	// CopyingPath gives a validator's stillCopying, as text. Its query is the index of the agreed log that the asker has applied.
	CopyingPath = "/history/copying"
	// copyingTimeout bounds the asker's wait.
	copyingTimeout = 2 * time.Minute
	// The validator waits for that index for up to catchUpWait, as it cannot copy blocks that it has yet to hear of.
	catchUpWait, catchUpPause = 2 * time.Second, 10 * time.Millisecond
)

// ServeCopying answers a peer at [CopyingPath].
func (k *Keeper) ServeCopying(w http.ResponseWriter, r *http.Request) {
	index, _ := strconv.ParseUint(r.URL.RawQuery, 10, 64) // An earlier version sends none.
	ctx, cancel := context.WithTimeout(r.Context(), catchUpWait)
	defer cancel()
	for k.Replica.Load().Index < index {
		if !sleep.For(ctx, catchUpPause) {
			_, _ = io.WriteString(w, "it has yet to catch up with the agreed log")
			return
		}
	}
	_, _ = io.WriteString(w, k.stillCopying((*fill.Filler).Lacking)) // The asker notices a short body.
}

// CheckCopied refuses a new voter that lacks logs which cannot be fetched again. A voter that it replaces, now or in a second step, will take its copy away.
func (k *Keeper) CheckCopied(ctx context.Context, member api.Member) error {
	ctx, cancel := context.WithTimeout(ctx, copyingTimeout)
	defer cancel()
	if _, err := k.Quorum.Read(ctx); err != nil { // This validator may itself have yet to hear of a fall.
		return err
	}
	network := k.Replica.Load().Network()
	if network == nil || !slices.ContainsFunc(network.Chains, k.mayHaveOnlyCopies) {
		return nil
	}
	response, err := k.get(ctx, member, fmt.Sprintf("%s?%d", CopyingPath, k.Replica.Load().Index))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if problem, err := io.ReadAll(io.LimitReader(response.Body, 1<<10)); err != nil || len(problem) > 0 {
		return caller.Refused("%s is not ready: %s; try again soon", member.Name, problem)
	}
	return nil
}
