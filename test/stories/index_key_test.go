package stories

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/known"
)

// Whoever has the index's key can search for a forged log with a real one's fingerprint. Not even a restore makes a new key.
func TestAnOldBackupDoesNotHoldTheKeyThatARestoredClusterUses(t *testing.T) {
	if known.Bug(t, "D12-key", `still uses the key`) {
		return
	}
	_, v := alone(t)
	stolen := v.keyInBackup()
	v.backUp()()
	if v.keyInBackup() == stolen {
		t.Error("the cluster still uses the key that the old backup holds")
	}
}

func (v *node) keyInBackup() [32]byte {
	path := filepath.Join(v.t.TempDir(), "backup")
	v.saveBackup(path)
	file, err := os.Open(path)
	must(v.t, err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	must(v.t, err)
	var saved raftlog.Contents
	must(v.t, json.NewDecoder(text).Decode(&saved))
	state, err := safety.Restore(saved.Checkpoint)
	must(v.t, err)
	for k := 0; state.Network() == nil; k++ {
		record, err := safety.Decode(saved.Records[k])
		must(v.t, err)
		state, _ = state.Apply(record)
	}
	return state.Network().Key
}
