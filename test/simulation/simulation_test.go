package main

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// mostOfOneBug is how many seeds of one search may meet one listed bug. The commonest is met by one, on average.
const mostOfOneBug = 6

// The simulation is a program of its own, for it needs the overlay. It has one thread, and so no use for the race detector.
func TestSimulation(t *testing.T) {
	program := filepath.Join(t.TempDir(), "simulate")
	build := exec.Command("go", "run", "./test/simulation/build", "-o", program)
	build.Dir = "../.."
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	cores := fmt.Sprint(runtime.NumCPU())
	run := func(t *testing.T, args ...string) []byte {
		output, err := exec.Command(program, args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, output[max(0, len(output)-8<<10):])
		}
		return output
	}

	t.Run("clusters keep every promise, but for the listed bugs", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seeds", "200", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 190)
		wanted := []string{
			"answer: valid, finalized", "answer: invalid, rolled-back", "answer: retry, no-quorum", "notice: cycle", "notice: settlement-conflict",
			"path: a halt is acknowledged", "path: a checkpoint is written", "fault: write cut short",
			"logged: agreed log: starting over: no voter has a quorum, and all must stop for a bootstrap",
			"notice: abandoned", "notice: voided", "fault: records are held", "fault: a log reappears", "path: a check is held", "path: a block's links are declared",
			"path: a block that a notice rolled back returns", "path: a chain is added", "path: the voters change", "path: a backup is restored",
			"path: the horizons are small", "fault: one validator alone reads a chain",
			"path: a chain is on a sibling of its target",
			"path: replicas keep a branch that their sequencer was told to leave", "path: a takeover is posted",
			"path: a status has a halt from before a restore",
		}
		for _, file := range []string{"", ".voters", ".counts", ".chains", ".archive"} {
			wanted = append(wanted, "path: a side file is made: "+configFile+".memory"+file)
		}
		wanted = append(wanted, "path: a side file is made: data/moves", "path: a side file is made: data/index/archive")
		for _, f := range slices.Concat(clusterFaults, nodeFaults, chainFaults, ordinaryFaults) {
			wanted = append(wanted, "fault: "+f.name)
		}
		wantOften(t, report, wanted)
	})

	t.Run("so do those whose chains turn to a dropped branch", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-only", "turns to a dropped branch", "-seeds", "20", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 19)
		wantOften(t, report, []string{"path: a chain shows a dropped branch, and builds nothing"})
	})

	t.Run("so do those whose chains' judgments wait for each other", func(t *testing.T) {
		t.Parallel()
		for fault, path := range map[string]string{
			"tangle: two chains leave": "path: a chain leaves a posted block that is tied",
			"tangle: two chains drop":  "path: two chains drop blocks crosswise",
		} {
			report := string(run(t, "-only", fault, "-seed", fmt.Sprint(firstTangleSeed), "-seeds", "20", "-cores", cores))
			t.Log("\n" + report)
			wantMostlyClean(t, report, 16)
			wantOften(t, report, []string{path})
		}
	})
	t.Run("so do those whose chains say that blocks are unsent", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seed", fmt.Sprint(firstWordSeed), "-seeds", "60", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 54)
		wantOften(t, report, []string{
			"path: a word is false", "path: a consumer flaps", "path: a consumer is published as its source falls",
			"fault: word: brief rival",
		})
	})

	t.Run("so do those whose log index has files, which are damaged and lack room", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seed", fmt.Sprint(firstIndexSeed), "-seeds", "60", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 55)
		wantOften(t, report, []string{
			"path: a sealed segment is read by address", "path: a page comes from a peer", "path: a spare copy makes room",
			"path: a run of blocks comes from a peer", "fault: " + indexFaults[0].name,
		})
	})

	t.Run("so do those with derived chains", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seed", fmt.Sprint(firstDerivedSeed), "-seeds", "20", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 15)
		wantOften(t, report, []string{"path: a rival un-posts a block", "path: a safe block is judged afresh"})
	})

	t.Run("so do those whose routes are given levels, and halted", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seed", fmt.Sprint(firstRouteSeed), "-seeds", "16", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 12)
		wantOften(t, report, []string{"path: a route's level is acknowledged", "answer: retry, halted"})
	})

	t.Run("so do those whose routes are given ages", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seed", fmt.Sprint(firstAgeSeed), "-seeds", "16", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 12)
		wantOften(t, report, []string{"path: a log that is not cross-safe is valid under an age", "answer: retry, too-young"})
	})

	t.Run("so do those whose clients follow streams of blocks", func(t *testing.T) {
		t.Parallel()
		report := string(run(t, "-seed", fmt.Sprint(firstStreamSeed), "-seeds", "16", "-cores", cores))
		t.Log("\n" + report)
		wantMostlyClean(t, report, 12)
		wantOften(t, report, []string{
			"path: an event of blocks is pushed", "path: a stream undoes blocks at cross-unsafe", "path: a follower holds the head",
			"path: a wait for a block ends as live", "path: a wait for a block ends as rolled-back",
		})
	})

	t.Run("a seed gives the same trace twice", func(t *testing.T) {
		t.Parallel()
		for _, seed := range []int{0, 1, 2, 3, 4, 5, 6, 7, firstIndexSeed} {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				first, second := run(t, "-v", "-seed", fmt.Sprint(seed)), run(t, "-v", "-seed", fmt.Sprint(seed))
				if !bytes.Equal(first, second) || !strings.Contains(string(first), "the end, after") {
					t.Errorf("seed %d gave two traces", seed)
				}
			})
		}
	})
}

// About one seed in a hundred meets a listed bug. Without a bound, a new bug could hide under an old one's name.
func wantMostlyClean(t *testing.T, report string, least int) {
	if clean, _ := strconv.Atoi(regexp.MustCompile(`(\d+) clean,`).FindStringSubmatch(report)[1]); clean < least {
		t.Errorf("only %d seeds met no listed bug, and %d should", clean, least)
	}
	for _, met := range regexp.MustCompile(`(\d+)  LISTED (.*)`).FindAllStringSubmatch(report, -1) {
		if seeds, _ := strconv.Atoi(met[1]); seeds > mostOfOneBug {
			t.Errorf("%d seeds met %s, so it has become commoner", seeds, met[2])
		}
	}
}

func wantOften(t *testing.T, report string, wanted []string) {
	for _, what := range wanted {
		if !regexp.MustCompile(`\d\d  ` + regexp.QuoteMeta(what) + "\n").MatchString(report) {
			t.Errorf("%q happened fewer than ten times, which shows too little", what)
		}
	}
}
