package retention

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/logindex/fill"
)

const (
	// SharePath gives a voter's worst [fill.Share]. Its query has the address of the voter that is to leave,
	// and "read" from a release that knows [fill.ShareUnread].
	SharePath = "/history/share"
	// HoldingsPath gives a validator's [fill.Holdings].
	HoldingsPath     = "/history/holdings"
	maxHoldingsBytes = 32 << 20
	// Those that stay are asked at holdingsPause, for holdingsWait, whether they have what the leaving voter had.
	holdingsPause, holdingsWait = 250 * time.Millisecond, 5 * time.Second
)

// ServeShare answers a peer at [SharePath].
func (k *Keeper) ServeShare(w http.ResponseWriter, r *http.Request) {
	share := fill.ShareUnasked
	// Another voter may have just left, and this one's share have grown.
	if _, err := k.Log.MembersVersion(r.Context()); err != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if f := k.Sources(); f != nil {
		share = fill.ShareHeld
		leaving, snapshot := r.URL.Query().Get("leaving"), k.Replica.Load()
		for i, spec := range snapshot.Network().Chains {
			if c := snapshot.Chain(i); c.Abandoned() && !f.Logs.Filler.HasFinal(spec.ID, c.Height(api.Finalized)) {
				share = max(share, fill.ShareAwaited) // It has just got its finality back, and the copying has yet to begin.
			}
			if r.URL.Query().Has("read") && !f.Logs.Filler.HasReadThrough(spec.ID, leaving) {
				share = fill.ShareUnread
			}
			share = max(share, f.Logs.Filler.ShareOf(spec.ID, leaving)) // This comes last, as the reading may find damage.
		}
	}
	_ = json.NewEncoder(w).Encode(share) // The asker notices a short body.
}

// ServeHoldings answers a peer at [HoldingsPath].
func (k *Keeper) ServeHoldings(w http.ResponseWriter, _ *http.Request) {
	if f := k.Sources(); f != nil && len(f.Chains()) >= len(k.Replica.Load().Network().Chains) {
		if holdings, err := f.Logs.Filler.Holdings(); err == nil {
			_ = json.NewEncoder(w).Encode(holdings) // The asker notices a short body.
			return
		}
	}
	w.WriteHeader(http.StatusServiceUnavailable)
}

// CheckLeaving refuses to let a voter leave with what may be the last copy of an unexpired log, which the nodes may
// have pruned. staying has the other voters, and any reader that is to take its place.
//
// It may leave once each voter that stays holds its share. That may take hours, or never be, if one has no room or has
// stopped. So it is also enough that those who stay, and the archive, have all that it may have.
func (k *Keeper) CheckLeaving(ctx context.Context, leaving api.Member, staying []api.Member) error {
	var cause, copying, unasked string
	for _, m := range staying {
		share := fill.ShareHeld
		if m.Voter && m.Alive {
			if err := k.ask(ctx, m, SharePath+"?read&leaving="+url.QueryEscape(leaving.Peer), &share); err != nil {
				return err
			}
		}
		switch {
		case !m.Alive:
			cause = m.Name + " is not running"
		case share == fill.ShareRefused:
			cause = fmt.Sprintf("the disk of %s is low or failing, or has left some of its share to the archive", m.Name)
		case share == fill.ShareUnread, share == fill.ShareUnasked && leaving.Alive:
			unasked = m.Name // The others are asked all the same, so that they begin to read their disks.
		case share != fill.ShareHeld:
			copying = m.Name
		}
	}
	if unasked != "" && leaving.Alive {
		return stillCopying(unasked)
	} else if unasked != "" {
		return caller.Refused("%s is still reading its logs through, or has found damage of which %s may have the last sound copy; "+
			"try again soon, or start %[2]s. If its disk is gone for good, give --disk-lost", unasked, leaving.Name)
	}
	if cause == "" && copying == "" {
		return nil
	}
	switch block, err := k.lastCopyOn(ctx, leaving, staying, copying != ""); {
	case err != nil || block == "":
		return err
	case !leaving.Alive:
		return caller.Refused("%s is stopped and may have the last copy of the logs of %s, and %s; start it, or wait until "+
			"the others have filled their history. If its disk is gone for good, give --disk-lost",
			leaving.Name, block, cmp.Or(cause, copying+" lacks its share of the logs"))
	case cause == "":
		return stillCopying(copying)
	default:
		return caller.Refused("%s may have the last copy of the logs of %s, and %s; mend that, "+
			"or replace %[1]s with a reader that has room and has filled its history", leaving.Name, block, cause)
	}
}

func stillCopying(name string) error {
	return caller.Refused("%s is still copying its share of the logs from its peers, or reading it through; try again soon", name)
}

// lastCopyOn names a block that only the leaving voter may have, or is empty.
//
// One that is filling its history may always be ahead of the others. So those that are copying get a while to reach
// where it was. What it reads meanwhile, the nodes still serve.
func (k *Keeper) lastCopyOn(ctx context.Context, leaving api.Member, staying []api.Member, copying bool) (string, error) {
	var taken fill.Holdings
	if leaving.Alive {
		if err := k.ask(ctx, leaving, HoldingsPath, &taken); err != nil {
			return "", err
		}
	}
	for began := time.Now(); ; {
		kept, err := k.holdingsOf(ctx, staying)
		if err != nil {
			return "", err
		} else if taken == nil {
			return kept.Lacked(kept.Everything()), nil
		}
		block := kept.Lacked(taken)
		if block == "" || !copying || time.Since(began) > holdingsWait || !sleep.For(ctx, holdingsPause) {
			return block, nil
		}
	}
}

// holdingsOf returns what the running ones of some members have together.
func (k *Keeper) holdingsOf(ctx context.Context, members []api.Member) (fill.Holdings, error) {
	all := fill.Holdings{}
	for _, m := range members {
		if !m.Alive {
			continue
		}
		var holdings fill.Holdings
		if err := k.ask(ctx, m, HoldingsPath, &holdings); err != nil {
			return nil, err
		}
		all.Add(holdings)
	}
	return all, nil
}

// ask leaves the answer as it is if the member runs release 659892ff, which cannot say.
func (k *Keeper) ask(ctx context.Context, member api.Member, path string, answer any) error {
	response, err := k.get(ctx, member, path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNotFound:
	case http.StatusOK:
		err = json.NewDecoder(io.LimitReader(response.Body, maxHoldingsBytes)).Decode(answer)
	default:
		err = errors.New(response.Status)
	}
	if err != nil {
		return didNotSay(member, err)
	}
	return nil
}

func (k *Keeper) get(ctx context.Context, member api.Member, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, k.Transport.URL(member.Peer, path), nil)
	if err != nil {
		return nil, err
	}
	response, err := k.Transport.Client.Do(request)
	if err != nil {
		return nil, didNotSay(member, err)
	}
	return response, nil
}

func didNotSay(member api.Member, err error) error {
	return caller.Refused("%s did not say whether it has copied every chain's logs; try again: %v", member.Name, err)
}
