//go:build disks

// The tag "disks" here shows that Meridian's volumes lose what was not synced, and can be full. It is off by default,
// as it needs root. Turn it on after a change to volume.go. See journal/switches.md and docs/internals/testing.md.

// This needs root, and a loop device: go test -tags disks ./meridian/internal/fault

package fault

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAVolumeLosesOnlyWhatWasNotSyncedAndCanBeFull(t *testing.T) {
	if !IsIsolated() {
		if out, err := IsolatedAsRoot(os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	v := must(NewVolume(filepath.Join(t.TempDir(), "volume")))
	defer func() { must(0, v.Unmount()) }()
	path := filepath.Join(v.path, "file")
	file := must(os.Create(path))
	must(file.WriteString("synced"))
	must(0, file.Sync())
	must(file.WriteString(", and not"))
	must(0, errors.Join(file.Close(), v.LosePower()))
	if left := string(must(os.ReadFile(path))); left != "synced" {
		t.Errorf("after a loss of power the file holds %q", left)
	}

	must(0, v.Fill())
	if err := os.WriteFile(path, make([]byte, 1<<16), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to a full volume gave %v", err)
	}
	must(0, v.MakeRoom())
	must(0, os.WriteFile(path, make([]byte, 1<<16), 0o600))
}
