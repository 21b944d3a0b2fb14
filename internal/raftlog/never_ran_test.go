package raftlog

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAValidatorHasNeverRunOnlyIfItWouldHaveLeftAMark(t *testing.T) {
	fresh := func() Config {
		dir := t.TempDir()
		return Config{Dir: filepath.Join(dir, "data", "log"), MemoryFile: filepath.Join(dir, "belay.yaml.memory")}
	}
	if !NeverRan(fresh()) {
		t.Error("one with no files has run")
	}
	for _, mark := range []func(Config) string{func(c Config) string { return c.MemoryFile }, Config.countsFile} {
		cfg := fresh()
		if err := os.WriteFile(mark(cfg), nil, 0o600); err != nil || NeverRan(cfg) {
			t.Errorf("one with %s has never run (%v)", filepath.Base(mark(cfg)), err)
		}
	}
	// Nobody may write there, not even root.
	if cfg := fresh(); NeverRan(Config{Dir: cfg.Dir, MemoryFile: "/proc/belay.yaml.memory"}) {
		t.Error("one that could have left no mark has never run")
	}
}
