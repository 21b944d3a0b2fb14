package raftlog

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

// savedPath gives the log on a validator's disk.
const savedPath = "/log/saved"

// Start is a log from which every voter is about to go on, and all that the voters know besides.
type Start struct {
	// Log is nil at a founding.
	Log *Copy
	// IsReturn says that only this voter is about to go on, as the member that it was. The other fields are then unset.
	IsReturn bool
	// Restored says that an operator has made the log, and no cluster has yet served from it.
	Restored bool
	// Skips says that a voter takes no part, on the operator's word.
	Skips bool
	// Erased has the voters' logs of other histories.
	Erased []Saved
	Counts []Count
	Marks  []Mark
}

// Saved is the log on one validator's disk.
type Saved struct {
	Name string
	*Copy
}

// Verdict says whether a cluster may start.
type Verdict = protocol.Verdict

func (l *Log) review(r *protocol.Review) {
	start := Start{IsReturn: r.IsReturn, Skips: r.Skips, Restored: r.Restored, Counts: r.Counts, Marks: r.Marks}
	if r.Log != nil {
		start.Log = copyOf(l.cfg.Cluster, r.Log)
	}
	var verdict Verdict
	var err error
	if start.Erased, err = l.SavedLogs(l.life, r.Others); err != nil {
		verdict = Verdict{Obstacle: "waiting for " + err.Error(), Unfinished: true}
	} else {
		verdict = l.cfg.Review(l.life, start)
	}
	l.step(func(now time.Time) { l.engine.Reviewed(now, r, verdict) })
}

// SavedLogs returns the logs on the disks of those of some running validators that have one.
func (l *Log) SavedLogs(ctx context.Context, of []config.Voter) (all []Saved, _ error) {
	for _, v := range of {
		if log, err := l.fetchSaved(ctx, v.Peer); err != nil {
			return nil, fmt.Errorf("a report from %s: %w", v.Name, err)
		} else if log != nil {
			all = append(all, Saved{v.Name, copyOf(l.cfg.Cluster, log)})
		}
	}
	return all, nil
}

func (l *Log) fetchSaved(ctx context.Context, address string) (*protocol.Log, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.cfg.Transport.URL(address, savedPath), nil)
	if err != nil {
		return nil, err
	}
	response, err := l.cfg.Transport.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusNotFound: // It has no log, or is of a release that cannot show it.
		return nil, nil
	default:
		return nil, fmt.Errorf("it says %s", response.Status)
	}
	file, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	return store.Decode(file)
}

// serveSaved answers one peer at a time, as each answer holds a whole log in memory.
func (l *Log) serveSaved(w http.ResponseWriter, _ *http.Request) {
	l.showingSaved.Lock()
	defer l.showingSaved.Unlock()
	switch log, err := l.folder.Load(); {
	case err != nil:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	case log == nil:
		http.Error(w, "it has no log", http.StatusNotFound)
	default:
		_ = store.Encode(w, log) // The asker notices a short body.
	}
}
