package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/runner"
)

// networkFlags are shared by the commands that start a whole network.
type networkFlags struct {
	runner.Options
	tuning  string
	isolate bool
	agents  bool
	gather  bool
	json    bool
}

func (f *networkFlags) declare(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Belay, "belay", "", "the validator's program (default: the belay beside meridian, or on PATH)")
	flags.StringVar(&f.S3Server, "s3-server", "", "the program versitygw, for a workload with an archive (default: the one beside meridian, or on PATH)")
	// --validator-cores makes a run's figures those of a validator of a known size. It is off by default, which leaves
	// validators every core. Give it when you measure. See journal/switches.md, meridian/README.md and
	// docs/guarantees/performance.md.
	flags.IntVar(&f.ValidatorCores, "validator-cores", 0, "hold each validator to this many cores, its own if the machine has enough")
	flags.StringVar(&f.tuning, "tuning", "", "the validators' tuning, in YAML, such as '{election_timeout: 500ms}'")
	flags.StringVar(&f.DataDir, "data-dir", "", "keep the validators' data folders here, rather than with their logs")
	// --agents spares an unannounced rollback its wait for settlement. It is off by default, as an agent is optional,
	// and every promise must hold without one. Give it to measure or test what agents add. See journal/judging-words.md.
	flags.BoolVar(&f.agents, "agents", false,
		"run a 'belay agent' beside each chain's node, and have its batcher get blocks through it")
	// --json measures what a client in another language gets. It is off by default, as the Go client's check stream
	// takes less CPU. Give it for that comparison, and for an older validator. See journal/check-stream.md.
	flags.BoolVar(&f.json, "json", false, "send checks as JSON-RPC calls, and not on the check stream")
	// --isolate lets you cut and slow links in a network that is already up. It is off by default, as it needs
	// unprivileged user namespaces, and a workload that cuts or slows links gets them anyway. Give it to `meridian up`
	// if you will inject such faults. See journal/real-faults.md and meridian/README.md.
	flags.BoolVar(&f.isolate, "isolate", false, "give each node a network namespace, even if the workload needs none")
}

// complete fills in the options that follow from the flags.
func (f *networkFlags) complete(cmd *cobra.Command) (err error) {
	f.Progress = cmd.OutOrStdout()
	f.Workload.Cluster.Agents = f.Workload.Cluster.Agents || f.agents
	f.Workload.Checks.JSON = f.Workload.Checks.JSON || f.json
	if err := yaml.UnmarshalWithOptions([]byte(f.tuning), &f.Tuning, yaml.Strict()); err != nil {
		return fmt.Errorf("--tuning: %w", err)
	}
	if f.Meridian, err = os.Executable(); err != nil {
		return err
	}
	if f.Belay, err = f.find(f.Belay, "belay"); err != nil {
		return fmt.Errorf("no validator to run: 'make build' makes one, or give --belay: %w", err)
	}
	if f.Workload.Cluster.Archive == nil {
		return nil
	}
	if f.S3Server, err = f.find(f.S3Server, "versitygw"); err != nil {
		return fmt.Errorf("no S3 server to run: 'make bin/versitygw' makes one, or give --s3-server: %w", err)
	}
	return nil
}

// find returns the program that was given, or else the one with that name beside meridian, or on PATH.
func (f *networkFlags) find(given, name string) (string, error) {
	if beside, err := exec.LookPath(filepath.Join(filepath.Dir(f.Meridian), name)); given == "" && err == nil {
		return beside, nil
	}
	return exec.LookPath(cmp.Or(given, name))
}

// mustIsolate reports whether the command is to be run again, in namespaces of its own.
func (f *networkFlags) mustIsolate() bool {
	return f.Hosts == nil && (f.isolate || runner.NeedsIsolation(f.Workload)) && !fault.IsIsolated()
}

// moment is a flag that holds a time.
type moment struct{ *time.Time }

func (moment) Type() string { return "time" }

func (m moment) String() string {
	if m.Time == nil || m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

func (m moment) Set(text string) (err error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		*m.Time = time.UnixMicro(int64(seconds * 1e6))
		return nil
	}
	if *m.Time, err = time.Parse(time.RFC3339Nano, text); err != nil {
		return fmt.Errorf("want Unix seconds or RFC 3339: %w", err)
	}
	return nil
}
