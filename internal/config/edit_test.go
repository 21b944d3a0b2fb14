package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/meridian-network/belay/api"
)

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "belay.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestACommentStaysWithItsCredential(t *testing.T) {
	const admins = "admins:\n  # by day\n  - name: ada # first\n    role: halt\n    secret_file: a.hex\n" +
		"  # by night\n  - name: bo # second\n    role: read\n    secret_file: b.hex\n"
	notes := [][]string{{"by day", "ada # first"}, {"by night", "bo # second"}}
	for gone := range notes {
		path := fileWith(t, shortest+admins)
		if err := Edit(path, func(c *Config) error { c.Admins = slices.Delete(c.Admins, gone, gone+1); return nil }); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(path)
		for k := range notes {
			for _, note := range notes[k] {
				if strings.Contains(string(text), note) == (k == gone) {
					t.Errorf("%q is wrong after credential %d has gone:\n%s", note, gone, text)
				}
			}
		}
	}
}

func TestEditsAtOnceAreAllKept(t *testing.T) {
	const edits = 16
	path := fileWith(t, shortest)
	var editors sync.WaitGroup
	for k := range edits {
		editors.Go(func() {
			admin := Admin{Name: fmt.Sprint("a", k), Role: api.RoleRead, SecretFile: fmt.Sprint(k, ".hex")}
			if err := Edit(path, func(c *Config) error { c.Admins = append(c.Admins, admin); return nil }); err != nil {
				t.Error(err)
			}
		})
	}
	editors.Wait()
	if text, _ := os.ReadFile(path); strings.Count(string(text), "role:") != edits {
		t.Errorf("some were lost:\n%s", text)
	}
}
