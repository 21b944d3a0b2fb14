package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/message"
)

// printed returns the words that show prints, and how many lines they take.
func printed(all bool, show func(*output)) (words string, lines int) {
	var text strings.Builder
	o := &output{cmd: new(cobra.Command), all: all}
	o.cmd.SetOut(&text)
	show(o)
	return strings.Join(strings.Fields(text.String()), " "), strings.Count(text.String(), "\n")
}

func TestTheStatusOfManyChainsFitsAScreen(t *testing.T) {
	var status api.Status
	b, node := new(api.Block), api.Node{Backfill: []api.Backfill{{ChainID: message.ChainIDFromUint64(1000), Reached: 7}}}
	for k := range uint64(120) {
		id := message.ChainIDFromUint64(901 + k)
		status.Chains = append(status.Chains, api.ChainStatus{ChainID: id, Heads: api.Heads{LocalUnsafe: b, CrossUnsafe: b, CrossSafe: b}})
		node.History = append(node.History, api.History{ChainID: id})
		if k < 100 {
			status.Diagnosis = append(status.Diagnosis, api.Trouble{Kind: "silent", ChainID: id, Advice: "Abandon it."})
		}
	}
	status.Diagnosis = append(status.Diagnosis, api.Trouble{Kind: api.TroubleRebuildOwed, ChainID: status.Chains[110].ChainID})
	status.Summary = diagnosis.Summarize(status)
	show := func(o *output) { _ = o.show(nil, func() { o.diagnosis(status); o.heads(status); o.history(node) }) }
	words, lines := printed(false, show)
	for _, want := range []string{"began on 100 chains", "REBUILD OWED", "STATE 1011 ", "not listed: 19 ok; 90 silent.", "block 7 so far Filling is done for 119 of 120"} {
		if !strings.Contains(words, want) || strings.Contains(words, "Abandon") || lines > 35 {
			t.Errorf("want %q in %d lines: %s", want, lines, words)
		}
	}
	if words, _ := printed(true, show); strings.Count(words, "Abandon") != 100 || !strings.Contains(words, " 1020 ") {
		t.Errorf("--all leaves some out: %s", words)
	}
}

func TestTheDoctorOfManyChainsListsWhatFailedFirst(t *testing.T) {
	var findings []finding
	for k := range 120 {
		subject := fmt.Sprintf("chain %d (%c) at 10.0.0.%d:8545", 901+k, 'a'+k%26, k)
		findings = append(findings, finding{subject, "ok", "fine"}, finding{subject, "warning", fmt.Sprintf("a poll takes %dms", 60+k)})
	}
	findings = append(findings, finding{"archive", "failed", "cannot write"})
	words, lines := printed(false, func(o *output) { _ = o.findings(findings) })
	counted := strings.Contains(words, "and 117 more like it") && strings.Contains(words, "1 failed, 120 gave a warning, and 120 passed")
	if !strings.HasPrefix(words, "failed archive") || !counted || lines != 5 {
		t.Errorf("got %d lines: %s", lines, words)
	}
	if _, lines := printed(true, func(o *output) { _ = o.findings(findings) }); lines != len(findings) {
		t.Errorf("--all gives %d lines", lines)
	}
}
