package raftlog

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAValidatorHasNeverRunOnlyIfItWouldHaveLeftAMark(t *testing.T) {
	fresh := func() Config {
		dir := t.TempDir()
		return Config{Dir: filepath.Join(dir, "data", "log"), ConfigFile: filepath.Join(dir, "belay.yaml")}
	}
	if !NeverRan(fresh()) {
		t.Error("one with no files has run")
	}
	for _, mark := range []string{".memory", ".memory.counts"} {
		cfg := fresh()
		if err := os.WriteFile(cfg.ConfigFile+mark, nil, 0o600); err != nil || NeverRan(cfg) {
			t.Errorf("one with %s has never run (%v)", mark, err)
		}
	}
	// Nobody may write there, not even root.
	if cfg := fresh(); NeverRan(Config{Dir: cfg.Dir, ConfigFile: "/proc/belay.yaml"}) {
		t.Error("one that could have left no mark has never run")
	}
}
