package main

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

// busy has a chain publish 10,000 logs a second, of which a week takes 98 GB.
func (c *chain) busy() {
	logs := slices.Repeat([]chaintest.Log{chaintest.Emit("hello")}, 10_000)
	for range 12 {
		c.Move(c.Head().ChildAt(c.Head().Time+1, logs...))
	}
}

func TestInitRefusesAWindowThatFitsNowhere(t *testing.T) {
	n, dir := newNetwork(t), t.TempDir()+"/cluster"
	n.a.busy()
	outcome{1, "the expiry window fits nowhere: at the chains' present rates each voter must hold 107 GiB"}.of(t, n.initArgs(dir)...)
	if _, err := os.Stat(dir); err == nil {
		t.Error("it has left a folder")
	}
	outcome{0, "is ready"}.of(t, append(n.initArgs(dir), "--index-budget-mb", "140000")...)
	if cfg, err := config.Load(dir + "/validator-0/belay.yaml"); err != nil || cfg.Tuning.IndexBudgetMB != 140_000 {
		t.Errorf("the budget is not in the configuration: %v", err)
	}
}

// No disk has room for 200 years.
func TestDoctorFailsADiskThatIsTooSmallForTheWindow(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	outcome{0, "the log index needs"}.of(t, "doctor", "--config", path)
	n.a.busy()
	text, err := os.ReadFile(path)
	if err == nil {
		longer := strings.Replace(string(text), "network:\n", "network:\n  expiry_window: 1752000h\n", 1)
		err = os.WriteFile(path, []byte(longer), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	outcome{exitAttention, "the expiry window does not fit"}.of(t, "doctor", "--config", path)
}
