package meridiantest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Build returns a folder with belay, meridian, and any more of the module's programs.
func Build(t *testing.T, more ...string) string {
	t.Helper()
	bin := t.TempDir()
	if err := BuildInto(bin, more...); err != nil {
		t.Fatal(err)
	}
	return bin
}

// BuildInto is [Build] for a folder that several tests share.
func BuildInto(bin string, more ...string) error {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return err
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	// Listing the sources tells go test that a cached result is stale once one of them changes.
	for _, folder := range []string{"api", "client", "cmd", "examples", "internal", "meridian", "message", "workloads"} {
		_ = filepath.WalkDir(filepath.Join(root, folder), func(string, fs.DirEntry, error) error { return nil })
	}
	args := append([]string{"build", "-C", root, "-o", bin, "./cmd/belay", "./meridian"}, more...)
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// Folder returns a folder for a run, which is kept as evidence if the test fails.
func Folder(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "meridian-test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the evidence is in %s", dir)
		} else {
			_ = os.RemoveAll(dir)
		}
	})
	return dir
}
