package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/printable"
)

// output shows a result: in tables for people, or as one line of JSON.
type output struct {
	cmd    *cobra.Command
	asJSON bool
	// aside sends it to standard error, for what is no part of the result.
	aside bool
	// all lists what would be folded away to fit one screen.
	all   bool
	table *tabwriter.Writer
}

func newOutput(cmd *cobra.Command) *output {
	out := &output{cmd: cmd}
	cmd.Flags().BoolVar(&out.asJSON, "json", false, "print JSON")
	return out
}

// show prints value as JSON, or else what describe writes with row and line.
func (o *output) show(value any, describe func()) error {
	if o.asJSON {
		return json.NewEncoder(o.cmd.OutOrStdout()).Encode(value)
	}
	to := o.cmd.OutOrStdout()
	if o.aside {
		to = o.cmd.ErrOrStderr()
	}
	o.table = tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	describe()
	return o.table.Flush()
}

// showThen is show, followed by an outcome.
func (o *output) showThen(outcome exit, value any, describe func()) error {
	if err := o.show(value, describe); err != nil || outcome == 0 {
		return err
	}
	return outcome
}

func (o *output) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = escaped(fmt.Sprint(cell))
	}
	o.line("%s", strings.TrimRight(strings.Join(texts, "\t"), "\t"))
}

func escaped(text string) string { return printable.Line(text) }

func (o *output) line(format string, args ...any) { _, _ = fmt.Fprintf(o.table, format+"\n", args...) }

// say prints the result of a command that has no table and no JSON.
func say(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

// blockText shows a block, or a dash for none.
func blockText(block *api.Block) string {
	if block == nil {
		return "-"
	}
	return block.String()
}

func (o *output) chainBlockText(b api.ChainBlock) string {
	return fmt.Sprintf("chain %v block %v", o.label(b.ChainID), b.Block)
}

func actText(act api.Act) string {
	text := fmt.Sprintf("%s by %s", act.At.UTC().Format(time.RFC3339), act.By)
	if act.Reason == "" {
		return text
	}
	return fmt.Sprintf("%s: %q", text, act.Reason)
}

// progress tells a person what is taking time. It is no part of the result.
func (o *output) progress(format string, args ...any) { o.cmd.PrintErrf(format+"\n", args...) }

// logger is for the progress of work in other packages.
func (o *output) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(o.cmd.ErrOrStderr(), nil))
}
