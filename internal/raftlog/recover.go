package raftlog

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

const (
	statusPath    = "/log/status"
	surveyTimeout = 3 * time.Second
)

// Loss says what a recovery from this voter's log may lose.
type Loss struct {
	// Index is the last entry that is kept.
	Index uint64 `json:"index"`
	// Unknown lists the voters that hold no log, or whose log could not be compared.
	// They may have acknowledged later entries.
	Unknown []string `json:"unknown"`
}

// String says it for an operator.
func (l Loss) String() string {
	if len(l.Unknown) == 0 {
		return fmt.Sprintf("The log is kept up to entry %d. No voter holds more.", l.Index)
	}
	return fmt.Sprintf("The log is kept up to entry %d. Whatever was acknowledged later and held only by %s is lost: "+
		"halts, resumes, notices and levels. Be sure that those voters are stopped.",
		l.Index, strings.Join(l.Unknown, " or "))
}

// PlanRecovery says what Recover would lose, and changes nothing.
func PlanRecovery(ctx context.Context, cfg Config) (Loss, error) {
	return salvage(ctx, cfg.withDefaults(), func(*store.Folder, backup) error { return nil })
}

// Recover goes on from a stopped voter's log after most voters are lost, as
// amended, with the configured voters as the voters. It refuses if a voter that answers has a
// quorum, or reports a better log. The other voters take the log from this one, as after Restore.
func Recover(ctx context.Context, cfg Config, amend Amend) (Loss, error) {
	cfg = cfg.withDefaults()
	return salvage(ctx, cfg, func(folder *store.Folder, b backup) error { return b.install(folder, cfg, amend) })
}

func salvage(ctx context.Context, cfg Config, then func(*store.Folder, backup) error) (loss Loss, err error) {
	folder, err := cfg.openFolder()
	if err != nil {
		return loss, err
	}
	defer folder.Close()
	log, err := folder.Load()
	if err != nil {
		return loss, err
	}
	if log == nil {
		return loss, fmt.Errorf("%s holds no usable log; try another voter, or restore a backup", cfg.Dir)
	}
	voters := log.Roster().Membership.Voters
	others, err := survey(ctx, cfg, voters)
	if err != nil {
		return loss, err
	}
	for _, v := range voters {
		switch theirs := others[v.Name].Report; {
		case v.Name == cfg.Name:
		case theirs == nil || theirs.Log.Index == 0:
			loss.Unknown = append(loss.Unknown, v.Name)
		case theirs.Log.Compare(log.Last()) > 0:
			return loss, fmt.Errorf("%s holds a later log; recover there", v.Name)
		}
	}
	loss.Index = log.Last().Index
	return loss, then(folder, backupOf(cfg.Cluster, log))
}

// survey asks some voters, and the configured ones, for their statuses. It fails if one of them is in a serving cluster.
func survey(ctx context.Context, cfg Config, voters []config.Voter) (map[string]protocol.Status, error) {
	transport, err := peer.New(cfg.Cluster, cfg.TLS)
	if err != nil {
		return nil, err
	}
	defer transport.Client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	addresses := protocol.View{Membership: protocol.Membership{Voters: voters}}.Addresses(cfg.Voters)
	statuses := map[string]protocol.Status{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, address := range addresses {
		asking.Go(func() {
			if status, err := askStatus(ctx, transport, address); err == nil { // silence is an answer too
				mu.Lock()
				defer mu.Unlock()
				statuses[name] = status
			}
		})
	}
	asking.Wait()
	for _, name := range slices.Sorted(maps.Keys(statuses)) {
		if status := statuses[name]; status.Led() {
			return nil, fmt.Errorf("%s has a quorum, so the cluster is serving", name)
		}
	}
	return statuses, nil
}

func askStatus(ctx context.Context, transport *peer.Transport, address string) (status protocol.Status, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, transport.URL(address, statusPath), nil)
	if err != nil {
		return status, err
	}
	response, err := transport.Client.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.UnmarshalRead(response.Body, &status)
	return status, err
}

func (l *Log) serveStatus(w http.ResponseWriter, _ *http.Request) {
	var status protocol.Status
	l.step(func(time.Time) { status = l.engine.Status() })
	_ = json.MarshalWrite(w, status) // to the asker a failure is silence
}
