package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/judge"
	"github.com/meridian-network/belay/meridian/internal/report"
	"github.com/meridian-network/belay/meridian/internal/runner"
)

func judgeCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "judge DIR...",
		Short: "Judge recorded histories, from one machine or several",
		Long:  "Writes report.json and report.html, and exits 0 only for a valid run with no violation.",
		Example: `  meridian judge runs/smoke
  meridian judge alpha bravo charlie --out runs/scale`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			return judgeInto(cmd.OutOrStdout(), cmp.Or(out, dirs[0]), dirs...)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "where to write the report (default: the first DIR)")
	return cmd
}

func judgeInto(summary io.Writer, out string, dirs ...string) error {
	began, before := time.Now(), ownUsage()
	verdict, err := judge.Judge(dirs...)
	if err != nil {
		return err
	}
	verdict.Summary(summary)
	var page bytes.Buffer
	pagePath := filepath.Join(out, runner.ReportHTML)
	if err := errors.Join(os.MkdirAll(out, 0o755), verdict.WriteJSON(filepath.Join(out, runner.ReportJSON)),
		report.Write(&page, verdict), os.WriteFile(pagePath, page.Bytes(), 0o644)); err != nil {
		return err
	}
	after := ownUsage()
	cpu := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	fmt.Fprintf(summary, "Judged in %v, with %.0f core-seconds and %d MB. The report is %s\n",
		time.Since(began).Round(time.Millisecond), cpu.Seconds(), after.Maxrss>>10, pagePath)
	if !verdict.Passed() {
		return errors.New("the run was not valid, or broke a promise")
	}
	return nil
}

func ownUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return usage
}

func noteCommand() *cobra.Command {
	var dir string
	var start time.Time
	var slack time.Duration
	cmd := &cobra.Command{
		Use:   "note EVENT --dir DIR --start TIME",
		Short: "Tell the judge of a fault that was caused from outside",
		Long: `Adds a kill, pause, partition or slow_link to a run's history, and does nothing to the network.
Without it the judge holds Belay to its promises of time as if all had been well.`,
		Example: `  meridian note '{do: partition, sides: [[validator-0], [others]], for: 15s}' --dir out --start 1800000040`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return runner.Note(dir, args[0], start, slack) },
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder of any one machine of the run")
	cmd.Flags().Var(moment{&start}, "start", "when the fault began, in Unix seconds or RFC 3339")
	cmd.Flags().DurationVar(&slack, "slack", time.Second, "how far off its start and its end may be")
	requireFlags(cmd, "dir", "start")
	return cmd
}
