package validator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

const (
	silencePath = "/silence/"
	// silenceTimeout is how long a voter gets to say that it hears a chain.
	silenceTimeout = 500 * time.Millisecond
	abandonPace    = 100 * time.Millisecond
)

// Abandon stops the waiting for a silent chain, and returns the number of the notice.
func (v *Validator) Abandon(ctx context.Context, request api.AbandonRequest) (uint64, error) {
	return v.abandon(ctx, request, time.Nanosecond)
}

// abandon abandons a chain, if no voter has heard it for some time.
func (v *Validator) abandon(ctx context.Context, request api.AbandonRequest, silentFor time.Duration) (uint64, error) {
	snapshot, i, err := v.readChain(ctx, request.ChainID)
	if err != nil {
		return 0, err
	}
	if c := snapshot.Chain(i); !c.Abandoned() {
		if err := v.confirmSilence(ctx, snapshot, i, silentFor); err != nil {
			return 0, err
		}
	}
	record := &safety.Abandon{Chain: uint32(i), Revision: snapshot.Chain(i).Revision(), Retire: request.Retire, Act: act(request.By, request.Reason)}
	if snapshot, err = v.change(ctx, record); err != nil {
		return 0, err
	}
	notice, _ := snapshot.Chain(i).Abandonment()
	return notice, nil
}

// confirmSilence makes sure that a chain has been silent to every voter that answers, and that
// all its batches are known. A voter that does not answer may be dead, and must not prevent this.
func (v *Validator) confirmSilence(ctx context.Context, snapshot *cluster.Snapshot, chain int, silentFor time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	hearing := make(chan string, len(snapshot.Voters))
	for _, voter := range snapshot.Voters {
		go func() {
			if silence, err := v.askSilence(ctx, voter, chain); err == nil && silence < silentFor {
				hearing <- voter.Name
			} else {
				hearing <- ""
			}
		}()
	}
	id := snapshot.Chain(chain).ID()
	for range snapshot.Voters {
		if name := <-hearing; name != "" {
			return refused("chain %s is not silent: %s hears it", id, name)
		}
	}
	settlement := v.following.Load().settlement.Settlement(v.replica.Load().State)
	if !settlement.Recorded(settlement.Agreed, verdict.Lately(time.Now())) {
		return refused("settlement is not heard either, so nobody can tell which of chain %s's blocks are posted", id)
	}
	return nil
}

func (v *Validator) askSilence(ctx context.Context, voter config.Voter, chain int) (silence time.Duration, err error) {
	if voter.Name == v.config.Name {
		return v.silence(chain), nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.transport.URL(voter.Peer, silencePath+strconv.Itoa(chain)), nil)
	if err != nil {
		return 0, err
	}
	reply, err := v.transport.Client.Do(request)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	return silence, json.NewDecoder(reply.Body).Decode(&silence)
}

func (v *Validator) serveSilence(w http.ResponseWriter, r *http.Request) {
	chain, err := strconv.Atoi(r.PathValue("chain"))
	if f := v.following.Load(); err != nil || chain < 0 || f == nil || chain >= len(f.chains()) {
		http.Error(w, "that chain is not being followed", http.StatusNotFound)
		return
	}
	fmt.Fprintln(w, int64(v.silence(chain)))
}

// silence returns how long this validator has not heard a chain, or 0.
func (v *Validator) silence(chain int) time.Duration {
	if f := v.following.Load(); chain < len(f.chains()) {
		return f.watcher(chain).SilentFor(time.Now())
	}
	return 0
}

// abandonWhenSilent abandons each chain that has been silent for as long as the configuration
// allows. Every voter tries, and the core takes the first.
func (v *Validator) abandonWhenSilent(ctx context.Context, f *following) {
	after := v.config.AbandonAfter
	for after > 0 && sleep.For(ctx, abandonPace) {
		state := v.replica.Load().State
		for i := range min(len(f.chains()), len(state.Network().Chains)) {
			if c := state.Chain(i); !c.Abandoned() && v.silence(i) >= after {
				request := api.AbandonRequest{ChainID: c.ID(), By: "belay", Reason: fmt.Sprintf("silent for %v", after)}
				if notice, err := v.abandon(ctx, request, after); err == nil {
					v.logger.Error("abandoned a silent chain", "chain", c.ID().String(), "notice", notice)
				}
			}
		}
	}
}
