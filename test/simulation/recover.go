package main

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/losses"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// chooseWayBack returns the voter on which the command is to run. Some go on from that voter's own log, with `belay recover`.
// Its disk is then as it was just now, or as it was when it gave the backup.
func (w *world) chooseWayBack() *machine {
	r, at := &w.restoration, w.anyVoter()
	switch r.recovers = w.oneIn(3); {
	case !r.recovers:
	case r.from.of.voter && r.from.disk.log != nil && r.from.answered && w.oneIn(2):
		at = r.from.of
		w.count("path: a voter with an old disk is recovered")
	default:
		r.from = at.lastShown
		r.from.disk = at.disk.copy()
	}
	return at
}

// goBack runs the command once.
func (w *world) goBack(r recovery.Restoration) error {
	if !w.restoration.recovers {
		r.Copy = recovery.NoCopy // No simulated cluster has an archive.
		return r.FromBackup(context.Background(), bytes.NewReader(w.restoration.from.data))
	}
	_, err := r.FromVoter(context.Background())
	return err
}

// outranking returns the running voter, if any, for whose later log the command has refused.
func (w *world) outranking(refusal error) *machine {
	named := func(m *machine) bool {
		return m.process != nil && strings.HasPrefix(refusal.Error(), m.name+" holds a ")
	}
	if k := slices.IndexFunc(w.machines, named); k >= 0 {
		return w.machines[k]
	}
	return nil
}

// giveUpLaterLogs has the operator move away each log for which a restored voter says that it waits.
func (m *machine) giveUpLaterLogs() {
	if m.opened == nil {
		return
	}
	m.process.Go(func() {
		holders := losses.Holders(m.opened.Node().Problem)
		for _, other := range m.machines {
			if slices.Contains(holders, other.name) && other.disk.log != nil {
				sched.At(0, other.moveLogAway)
			}
		}
	})
}

func (m *machine) moveLogAway() {
	m.count("path: a log that holds more than a restore is moved away")
	m.stop()
	m.disk.state, m.disk.log = protocol.State{}, nil
	m.start()
	m.storm.endsAt = max(m.storm.endsAt, now())
}
