package stories

import (
	"os"
	"path/filepath"
	"testing"
)

// keepCopies is [keepFolders] for each validator's whole folder, with its memory files.
func keepCopies(t *testing.T, nodes ...*node) (putBack func()) {
	putFoldersBack, memories := keepFolders(t, nodes...), map[string][]byte{}
	for _, v := range nodes {
		paths, err := filepath.Glob(v.configPath + ".memory*")
		must(t, err)
		for _, path := range paths {
			if text, err := os.ReadFile(path); err == nil { // One is a folder.
				memories[path] = text
			}
		}
	}
	return func() {
		putFoldersBack()
		for path, text := range memories {
			must(t, os.Remove(path))
			must(t, os.WriteFile(path, text, 0o600))
		}
	}
}

// The originals take a halt after their folders were copied.
func TestDisk_CopiesOfMostVotersFoldersWaitForARecovery(t *testing.T) {
	_, voters := threeVoters(t)
	goBack := snapshotOf(t, keepCopies, voters...)
	voters[0].halt("an incident")
	goBack()
	recoverAsAsked(voters...)
	whileDown(voters, func() {})
}

func TestDisk_VotersMayBeCopiedToOtherDisksOneAtATime(t *testing.T) {
	_, voters := threeVoters(t)
	voters[0].halt("an incident")
	for _, v := range voters {
		whileDown(voters, func() { keepCopies(t, v)() })
	}
	whileDown(voters, func() { keepFolders(t, voters...)() }) // Their memory files stay, and show no loss.
	if !voters[0].hasHalt("an incident") {
		t.Error("the halt is lost")
	}
}
