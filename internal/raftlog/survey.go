package raftlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// A restore or a recovery begins with a halt, which the old cluster would not heed. So it must hear each process that may be
// a voter of that cluster, or find it gone. No list here need be the latest, so even one that is unheard may belong to a majority.

const (
	statusPath    = "/log/status"
	surveyTimeout = 3 * time.Second
)

// survey asks some voters, the configured ones, and those that they name, and returns them all with their answers.
// It fails if one is in a serving cluster, or is there and is not heard, at any address that it is known to have had.
func survey(ctx context.Context, cfg Config, voters []config.Voter) ([]config.Voter, map[string]protocol.Status, error) {
	voters = slices.Concat(voters, cfg.Voters)
	answers, err := hearAll(ctx, cfg, addressesOf(voters))
	if added := strangers(voters, answers); len(added) > 0 {
		voters = append(voters, added...)
		answers, err = hearAll(ctx, cfg, addressesOf(voters))
	}
	if former := formerAddresses(voters, answers); err == nil && len(former) > 0 {
		_, err = hearAll(ctx, cfg, former)
	}
	return voters, answers, err
}

// addressesOf returns the last address that a list gives for each name.
func addressesOf(voters []config.Voter) map[string]string { return protocol.View{}.Addresses(voters) }

// formerAddresses returns the other addresses in a list, unless a voter's answer shows that it is the process there.
func formerAddresses(voters []config.Voter, answers map[string]protocol.Status) map[string]string {
	asked, former := addressesOf(voters), map[string]string{}
	for _, v := range voters {
		if a, heard := answers[v.Name]; v.Peer != asked[v.Name] && (!heard || a.Report != nil && a.Report.Peer != v.Peer) {
			former[v.Name+" at "+v.Peer] = v.Peer
		}
	}
	return former
}

// strangers returns the voters that some answers name, and a list does not.
func strangers(voters []config.Voter, answers map[string]protocol.Status) (added []config.Voter) {
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		added = append(added, answers[name].Membership.Voters...)
	}
	return slices.DeleteFunc(added, func(v config.Voter) bool { return protocol.Membership{Voters: voters}.HasVoter(v.Name) })
}

// hearAll asks at some addresses. It fails if one is of a serving cluster, or has a process that gives no answer.
func hearAll(ctx context.Context, cfg Config, addresses map[string]string) (map[string]protocol.Status, error) {
	answers, failures, err := askAll(ctx, cfg, addresses)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		if a := answers[name]; a.Led() {
			return nil, fmt.Errorf("%s has a quorum, so the cluster is serving", name)
		} else if mostVote(a.Membership.Voters, answers) {
			return nil, errors.New("most voters are running, so the cluster is serving as soon as they have elected a leader; stop them first")
		}
	}
	var unheard []config.Voter
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		if errors.Is(failures[name], peer.ErrOtherVersion) {
			return nil, fmt.Errorf("%s: %w", name, peer.ErrOtherVersion)
		} else if !errors.Is(failures[name], peer.ErrOtherCluster) {
			unheard = append(unheard, config.Voter{Name: name, Peer: addresses[name]})
		}
	}
	running, err := noneIsPaused(ctx, unheard)
	if err != nil {
		return nil, err
	}
	if len(running) > 0 {
		v := running[0]
		return nil, fmt.Errorf("%s may be serving, as something runs there that could not be asked: %w; stop it or, if a certificate has expired, renew that. "+
			"If it is no validator of this cluster, have %s refuse this machine's connections, and run this again", v.Name, failures[v.Name], v.Peer)
	}
	return answers, nil
}

// mostVote reports whether most of some voters have answered that they have their votes.
func mostVote(voters []config.Voter, answers map[string]protocol.Status) bool {
	voting := slices.DeleteFunc(slices.Clone(voters), func(v config.Voter) bool { return !answers[v.Name].Votes })
	return 2*len(voting) > len(voters)
}

// IsNoVoter reports whether a serving cluster, asked through the configured voters, says that a name is none of its voters.
// isSpared says that it was removed, and that no start waits for it.
func IsNoVoter(ctx context.Context, cfg Config, name string) (isNone, isSpared bool) {
	answers, _, _ := askAll(ctx, cfg, addressesOf(cfg.Voters)) // Without an answer nothing is known.
	for _, s := range answers {
		if s.Led() && s.Votes && !s.Membership.HasVoter(name) {
			return true, cfg.spares(s.Membership, cfg.Voters, name)
		}
	}
	noted := cfg.recallVoters()
	return noted.MayVote(name) != nil, cfg.spares(noted, cfg.Voters, name)
}

func askAll(ctx context.Context, cfg Config, addresses map[string]string) (answers map[string]protocol.Status, failures map[string]error, err error) {
	transport, err := peer.New(cfg.Cluster, cfg.TLS)
	if err != nil {
		return nil, nil, err
	}
	transport.Machine = machine.Of(ctx)
	defer transport.Client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	answers, failures = map[string]protocol.Status{}, map[string]error{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, address := range addresses {
		asking.Go(func() {
			a, err := askStatus(ctx, transport, address)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers[name] = a
			} else {
				failures[name] = err
			}
		})
	}
	asking.Wait()
	return answers, failures, nil
}

func askStatus(ctx context.Context, transport *peer.Transport, address string) (a protocol.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, transport.URL(address, statusPath), nil)
	if err != nil {
		return a, err
	}
	response, err := transport.Client.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		err = json.UnmarshalRead(response.Body, &a)
	case http.StatusForbidden:
		err = errors.New("it refuses this validator as revoked")
	default:
		err = fmt.Errorf("it says %s", response.Status)
	}
	return a, err
}

func (l *Log) serveStatus(w http.ResponseWriter, _ *http.Request) {
	var status protocol.Status
	l.step(func(time.Time) { status = l.engine.Status() })
	_ = json.MarshalWrite(w, status) // The asker sees the failure.
}
