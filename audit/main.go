// Command audit checks Belay's promises from outside. It shares no code with
// the validator, its client or the simulator: see README.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/meridian-network/belay/audit/cluster"
	"github.com/meridian-network/belay/audit/flood"
	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/rules"
	"github.com/meridian-network/belay/audit/script"
	"github.com/meridian-network/belay/audit/sealing"
)

func main() {
	var o script.Options
	flag.StringVar(&o.Belay, "belay", "bin/belay", "the validator's program")
	flag.StringVar(&o.Dir, "out", "runs/audit", "where to make this run's folder")
	flag.Uint64Var(&o.Seed, "seed", 1, "draws the chains' content, the victims and the blows")
	flag.IntVar(&o.Voters, "voters", 3, "3 or 5; there is also a reader")
	// -short takes about 2 minutes, where every scene takes 11. It is off by default, as it leaves scenes out: one bug that ended
	// every validator showed only in the full audit. Give it where time is short, as `make test` does. See journal/audit.md and
	// audit/README.md.
	flag.BoolVar(&o.Short, "short", false, "a light load and only the brief faults")
	flag.DurationVar(&o.Duration, "duration", 0, "after every scene has been played, draw more until this has passed")
	flag.Func("only", "play only the scenes whose names match this `regexp`", func(pattern string) (err error) {
		o.Only, err = regexp.Compile(pattern)
		return err
	})
	flag.IntVar(&o.Times, "times", 1, "with -only, play those scenes this many times")
	// -keep lets you read the record of a run that passed. It is off by default, as a run that fails keeps its evidence
	// anyway. Give it if you will use -record afterwards. See journal/switches.md and audit/README.md for -record.
	flag.BoolVar(&o.Keep, "keep", false, "keep the run's folder even if the audit passes")
	meridian := flag.String("meridian", "bin/meridian", "the simulator's program, whose sequencers are watched through a halt")
	again := flag.String("record", "", "check this saved record, and run nothing")
	from := flag.Duration("from", 0, "where the timeline of -to begins")
	to := flag.Duration("to", 0, "with -record, print what happened until this time, and check nothing")
	flooding := flag.Bool(flood.Flag, false, "for the audit's own use: be the sender of a flood")
	flag.Parse()

	var err error
	switch {
	case *flooding:
		err = flood.Send()
	case *again != "":
		err = readSaved(*again, *from, *to)
	default:
		if err = errors.Join(cluster.Enter(), os.MkdirAll(o.Dir, 0o755)); err == nil {
			err = recordFailure(o, run(o, *meridian))
		}
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func readSaved(path string, from, to record.Time) error {
	r, err := record.Load(path)
	if err != nil {
		return err
	}
	if to > 0 {
		rules.Timeline(os.Stdout, r, from, to)
		return nil
	}
	return rules.Check(os.Stdout, r)
}

// recordFailure appends a failure, unless it is nil, to a list beside the runs' folders. It returns the failure.
func recordFailure(o script.Options, failure error) error {
	if failure == nil {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(o.Dir, "failures.jsonl"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return errors.Join(failure, err)
	}
	commit, _ := exec.Command("git", "describe", "--always", "--dirty").Output() // Outside a checkout there is none.
	line := map[string]any{"Commit": strings.TrimSpace(string(commit)), "Seed": o.Seed, "Arguments": os.Args[1:], "Failure": failure.Error()}
	return errors.Join(failure, json.NewEncoder(file).Encode(line), file.Close())
}

// run keeps its folder, with the record and the validators' logs and data, if the audit fails.
func run(o script.Options, meridian string) error {
	dir, err := os.MkdirTemp(o.Dir, fmt.Sprintf("seed-%d-", o.Seed))
	if err != nil {
		return err
	}
	o.Dir = filepath.Join(dir, "cluster")
	r, err := script.Run(o)
	if r == nil {
		return err
	}
	if err == nil && !r.Partial {
		fmt.Println("           a simulated sequencer is cut off, and then a halt comes")
		r.Sealings, err = sealing.Watch(meridian, o.Belay, filepath.Join(dir, "meridian"))
	}
	if err = errors.Join(err, r.Save(filepath.Join(dir, "record")), rules.Check(os.Stdout, r)); err != nil {
		return fmt.Errorf("%w\nThe evidence is in %s", err, dir)
	}
	if o.Keep {
		return nil
	}
	return os.RemoveAll(dir)
}
