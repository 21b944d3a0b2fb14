package fault

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestLostPacketsAreCountedAndHeal(t *testing.T) {
	if !isolate(t) {
		return
	}
	n, a, b, _ := threeHosts(0)
	heal := must(n.Lose(1))
	wantCut(t, Link{a, b})
	for deadline := time.Now().Add(30 * time.Second); n.line.addLoss(0) < 3 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if lost := must(heal()); lost != 3 {
		t.Errorf("%d packets were lost, and a probe has 3", lost)
	}
	wantOpen(t, Link{a, b}, 0)
}

func TestASlowDiskHoldsUpSyncsUntilItHeals(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	program := Program{Path: "sync", Args: []string{file, file}, Log: file, Syncs: new(Syncs)}
	heal, began := program.Syncs.Slow(100*time.Millisecond), time.Now()
	must(0, must(program.Start()).Wait())
	if held, took := heal(), time.Since(began); held != 2 || took < 200*time.Millisecond {
		t.Errorf("%d of 2 syncs were held up, and they took %v", held, took)
	}
	must(0, must(program.Start()).Wait())
	if held := program.Syncs.held.Load(); held != 2 {
		t.Errorf("%d syncs were held up after the disk had healed", held-2)
	}
}

func TestNoVolumeIsMountedWhereOthersWouldSeeIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "volume")
	if _, err := NewVolume(path); err == nil {
		t.Error("a volume was mounted among the machine's own mounts")
	}
	if _, err := os.Stat(path + ImageSuffix); err == nil {
		t.Error("an image was made")
	}
}
