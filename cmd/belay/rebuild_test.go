package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/eventually"
)

func TestAnOperatorSeesAndChangesTheRecordOfARebuild(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args string) []string { return append(strings.Fields(args), "--config", path) }
	background(t, with("serve")...)
	outcome{0, "has had no rebuild"}.eventuallyOf(t, with("rebuild 901")...)
	outcome{exitFailed, "call its own programs"}.eventuallyOf(t, with("rebuild stop 901")...)

	t.Log("only the chain's own key opens it, and only from the version that is there")
	withKeyOf := func(chain string) *client.Client {
		issuing := background(t, with("keys issue agent-"+chain+" --chain "+chain)...)
		var key string
		eventually.Holds(t, "the key is issued", func() bool {
			key = strings.TrimSpace(regexp.MustCompile(`belay_\S+\n`).FindString(issuing.said.String()))
			return key != ""
		})
		c, err := client.New([]string{"http://" + load(t, path).Listen.RPC}, client.Options{Key: key})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	open := api.RebuildRecordChange{ChainID: n.a.ID, Record: api.RebuildRecord{
		Version: 1, Stage: api.StageStopping, Agents: []string{"east", "west"}, Writer: "east", Sequencer: "east", Active: "east",
		Unposted: true,
	}}
	if err := withKeyOf("902").SetRebuildRecord(t.Context(), open); !client.IsRefusal(err) {
		t.Fatalf("another chain's key gets %v", err)
	}
	agent := withKeyOf("901")
	must(t, errors.Join(agent.SetRebuildRecord(t.Context(), open), agent.SetRebuildRecord(t.Context(), open)))
	open.Record.Writer = "west"
	if err := agent.SetRebuildRecord(t.Context(), open); !client.IsRefusal(err) {
		t.Fatalf("a second change of one version gets %v", err)
	}

	outcome{0, "is stopping. Its last change, number 1, was by east."}.of(t, with("rebuild 901")...)
	outcome{0, "The sequencer to run: none, until"}.of(t, with("rebuild stop 901")...)
	outcome{exitUsage, "name one of [east west]"}.of(t, with("rebuild start 901 wset")...)
	outcome{0, "to run: west. The one that may seal now: east."}.of(t, with("rebuild start 901 west")...)
	outcome{0, "to run: west. The one that may seal now: none."}.of(t, with("rebuild start 901 --lost")...)
	outcome{0, "stands still until block 1 is posted"}.of(t, with("rebuild 901")...)
	outcome{0, "is stopping"}.of(t, with("rebuild start 901 --unposted")...)
	if record, err := agent.RebuildRecord(t.Context(), n.a.ID); err != nil || record.Unposted {
		t.Errorf("the record is %+v, with %v", record, err)
	}
	outcome{exitUsage, `waits for "eats"`}.of(t, with("rebuild forget 901 eats")...)
	outcome{0, "Agents: west."}.of(t, with("rebuild forget 901 east")...)
	outcome{exitFailed, "no operator has cancelled"}.of(t, with("rebuild retry 901")...)
	outcome{0, "stays: an operator has cancelled"}.of(t, with("rebuild cancel 901")...)
	outcome{0, "is closed"}.of(t, with("rebuild close 901 --reason drill")...)
	outcome{0, "is to be tried again"}.of(t, with("rebuild retry 901")...)
	outcome{0, "setRebuildRecord"}.of(t, with("acts --json")...)
}
