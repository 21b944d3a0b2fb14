package raftlog

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/meridian-network/belay/internal/peer"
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
		"halts, resumes, notices and levels. Notice numbers may be used again. Be sure that those voters are stopped.",
		l.Index, strings.Join(l.Unknown, " or "))
}

// PlanRecovery says what Recover would lose, and changes nothing.
func PlanRecovery(ctx context.Context, cfg Config) (Loss, error) {
	return salvage(ctx, cfg.withDefaults(), func(*folder, backup) error { return nil })
}

// Recover goes on from a stopped voter's log after most voters are lost, with record
// appended and the configured voters as the seats. It refuses if a voter that answers has a
// quorum, or reports a better log. The other voters take the log from this one, as after Restore.
func Recover(ctx context.Context, cfg Config, record []byte) (Loss, error) {
	cfg = cfg.withDefaults()
	return salvage(ctx, cfg, func(f *folder, b backup) error {
		b.Records = append(b.Records, record)
		return f.install(ctx, cfg, b)
	})
}

func salvage(ctx context.Context, cfg Config, then func(*folder, backup) error) (loss Loss, err error) {
	f, err := lockFolder(cfg)
	if err != nil {
		return loss, err
	}
	defer f.close()
	log, err := f.bestLog(cfg)
	if err != nil {
		return loss, err
	}
	if log == nil {
		return loss, fmt.Errorf("%s holds no usable log; try another voter, or restore a backup", cfg.Dir)
	}
	seated := f.state.Load().Seats
	others, err := surveyOffline(ctx, cfg, seated)
	if err != nil {
		return loss, err
	}
	for _, v := range seated.Voters {
		if theirs := others[v.Name].Log; theirs == nil && v.Name != cfg.Name {
			loss.Unknown = append(loss.Unknown, v.Name)
		} else if theirs != nil && theirs.compare(log.last) > 0 {
			return loss, fmt.Errorf("%s holds a later log; recover there", v.Name)
		}
	}
	b, err := f.extract(ctx, cfg, *log)
	if err != nil {
		return loss, err
	}
	loss.Index = b.Index
	return loss, then(f, b)
}

// surveyOffline makes sure that no cluster is serving, as far as can be seen from here.
func surveyOffline(ctx context.Context, cfg Config, seated seats) (_ reports, err error) {
	if cfg.Transport == nil {
		if cfg.Transport, err = peer.New(cfg.Cluster, cfg.TLS); err != nil {
			return nil, err
		}
	}
	all := survey(ctx, cfg, seated, false)
	if r, ok := all.any(report.quorate); ok {
		return nil, fmt.Errorf("%s has a quorum, so the cluster is serving", r.Name)
	}
	return all, nil
}

// extract reads a stopped member's log, by running etcd on a copy.
func (f *folder) extract(ctx context.Context, cfg Config, log diskLog) (backup, error) {
	copied, err := f.scratch()
	if err != nil {
		return backup{}, err
	}
	defer os.RemoveAll(copied)
	if err := os.CopyFS(copied, os.DirFS(log.path)); err != nil {
		return backup{}, err
	}
	log.path = copied
	m, err := startAlone(ctx, cfg, log, log.term+1, anyLoopbackPort)
	if err != nil {
		return backup{}, err
	}
	defer m.stop()
	return logAt(cfg, m.route).collect(ctx)
}
