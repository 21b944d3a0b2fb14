package validator

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/verdict"
)

// A validator that starts cannot tell whether a node is frozen, and says retry until its next block. If every validator has restarted,
// no peer can tell either. So each leaves a note of when the nodes last moved, by the clock that counts from the machine's boot.
// It is of no use after a reboot. An old note only makes the nodes seem stiller than they are, so it is never synced.

const movesPace = 500 * time.Millisecond

// movesNote has [verdict.Nodes.Moves] by the place in [following.watchers], as times since a boot.
type movesNote struct {
	Cluster, Boot string
	Moves         map[int]map[uint32]time.Duration
}

func (v *Validator) keepNotingMoves(ctx context.Context, f *following) {
	for sleep.For(ctx, movesPace) {
		boot, uptime := bootClock()
		now, note := time.Now(), movesNote{v.config.Cluster, boot, map[int]map[uint32]time.Duration{}}
		if boot == "" {
			return
		}
		for k, w := range f.watchers() {
			note.Moves[k] = map[uint32]time.Duration{}
			for node, at := range w.Nodes().Moves() {
				note.Moves[k][node] = uptime - max(0, verdict.Age(at, now))
			}
		}
		if data, err := json.Marshal(note); err == nil {
			v.saveMoves(data)
		}
	}
}

func (v *Validator) readMoves() map[int]map[uint32]time.Time {
	var note movesNote
	now := time.Now() // It is read first, so that a pause makes the moves seem older.
	boot, uptime := bootClock()
	if json.Unmarshal(v.loadMoves(), &note) != nil || boot == "" || note.Boot != boot || note.Cluster != v.config.Cluster {
		return nil
	}
	all := map[int]map[uint32]time.Time{}
	for k, moves := range note.Moves {
		all[k] = map[uint32]time.Time{}
		for node, at := range moves {
			if at <= uptime {
				all[k][node] = now.Add(at - uptime)
			}
		}
	}
	return all
}

func (v *Validator) movesPath() string { return filepath.Join(v.config.DataDir, "moves") }

// saveMoves may fail, which only costs time after a restart.
func (v *Validator) saveMoves(data []byte) {
	if next := v.movesPath() + ".next"; os.WriteFile(next, data, 0o600) == nil {
		_ = os.Rename(next, v.movesPath())
	}
}

func (v *Validator) loadMoves() []byte {
	data, _ := os.ReadFile(v.movesPath())
	return data
}
