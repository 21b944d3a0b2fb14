package runner

import (
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

func TestDamagingNothingCountsOnlyAfterADiskWasEmptied(t *testing.T) {
	r, n := &run{Options: Options{Workload: workload.Default(), DataDir: t.TempDir()}}, &node{name: "validator-0"}
	harm := func(n *node, disk workload.Disk) error {
		_, err := r.harmDisk(n, &firing{Event: workload.Event{Disk: disk}})
		return err
	}
	if err := harm(n, workload.DiskEmpty); err != nil {
		t.Fatal(err)
	}
	if err := harm(n, workload.DiskDamaged); err != nil {
		t.Errorf("after it was emptied: %v", err)
	}
	if harm(&node{name: n.name}, workload.DiskDamaged) == nil {
		t.Error("a folder that is empty for no known reason counts as damaged")
	}
}

func TestLiarsWhoseTimesOverlapServeOneFork(t *testing.T) {
	var f forks
	at := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	got := []time.Time{
		f.join("chain-0", at(0), 10*time.Second), f.join("chain-0", at(8), 10*time.Second), f.join("chain-1", at(9), time.Second),
		f.join("chain-0", at(15), time.Second), f.join("chain-0", at(19), time.Second),
	}
	if want := []time.Time{at(0), at(0), at(9), at(0), at(19)}; !slices.Equal(got, want) {
		t.Errorf("the forks began at %v, want %v", got, want)
	}
}
