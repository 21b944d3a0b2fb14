package runner

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRunsNeverShareAPort(t *testing.T) {
	owners := map[int]int{}
	for run := range 8 {
		ports, release, err := claimPorts(100)
		check(t, err)
		defer release()
		for _, port := range ports {
			if other, taken := owners[port]; taken {
				t.Fatalf("runs %d and %d both got port %d", other, run, port)
			}
			owners[port] = run
		}
	}
}

func TestAFolderIsNeitherSharedNorTakenFromAStranger(t *testing.T) {
	dir := t.TempDir()
	unlock, err := lockFolder(dir)
	check(t, err)
	defer unlock()
	if _, err := lockFolder(dir); err == nil || !strings.Contains(err.Error(), "another run") {
		t.Errorf("a second run got %v", err)
	}
	strangers := t.TempDir()
	check(t, os.Mkdir(filepath.Join(strangers, historyFolder), 0o755))
	if _, err := lockFolder(strangers); err == nil {
		t.Error("took a folder whose history it would have removed")
	}
}

func TestSidesResolve(t *testing.T) {
	all := []workload.Node{"chain-0", "validator-0", "validator-1", "entry-0"}
	got := resolveSides([][]workload.Node{{workload.Others}, {workload.Leader, "entry-0"}, {"validator-1"}}, cast{workload.Leader: "validator-1"}, all)
	if want := [][]workload.Node{{"chain-0", "validator-0"}, {"validator-1", "entry-0"}, nil}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestHostsDealNodesInTurn(t *testing.T) {
	w := workload.Default()
	w.Cluster.Readers = 2
	h := Hosts{Settlement: "s", Chains: []string{"a", "b"}, Validators: []string{"v", "w", "x", "y"}, EntryPoints: []string{"e"}}
	var got string
	for _, n := range w.Nodes() {
		got += h.of(w, n)
	}
	if want := "s" + "abab" + "vwxyv" + "e"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func sleeper(t *testing.T) (*node, <-chan error) {
	crashes := make(chan error, 1)
	n := &node{
		program: fault.Program{Path: "sleep", Args: []string{"600"}, Log: filepath.Join(t.TempDir(), "log")},
		onCrash: func(_ *node, _ time.Time, how error) { crashes <- how },
	}
	check(t, n.launch())
	t.Cleanup(func() { _ = n.retire() })
	return n, crashes
}

func TestANodeStaysDownUntilItsLastFaultEnds(t *testing.T) {
	n, _ := sleeper(t)
	wake, err := n.pause()
	check(t, err)
	first, err := n.kill()
	check(t, err)
	second, err := n.kill()
	check(t, err)
	if check(t, first()); n.current() != nil {
		t.Fatal("it came back with a kill in force")
	}
	if check(t, second()); n.current() == nil || !n.harmed() {
		t.Fatal("want it back, and still paused")
	}
	if check(t, wake()); n.harmed() || n.crashes.Load() != 0 {
		t.Fatalf("harmed %v, with %d crashes", n.harmed(), n.crashes.Load())
	}
}

func TestANodeThatEndsUnaskedIsReportedAndRestarted(t *testing.T) {
	n, crashes := sleeper(t)
	dead := n.current()
	check(t, dead.Kill())
	if how := <-crashes; how == nil || n.current() == nil || n.current() == dead {
		t.Fatalf("reported %v, and now runs %v", how, n.current())
	}
}
