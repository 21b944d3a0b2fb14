package main

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/test/eventually"
)

func TestALostQuorumIsOneTroubleInTheCommandsTheMetricsAndTheLog(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 3)
	survivor := background(t, c.at("v0", "serve")...)
	logs := func(words ...string) {
		t.Helper()
		eventually.Succeeds(t, func() error {
			rest, found := survivor.said.String(), true
			for k := 0; found && k < len(words); k++ {
				_, rest, found = strings.Cut(rest, words[k])
			}
			return expect(found, "the log lacks %q, in that order:\n%s", words, survivor.said.String())
		})
	}
	c.start("v1", "v2")
	outcome{0, "All is well."}.eventuallyOf(t, c.at("v0", "status")...)
	halt := begin(t, c.at("v0", "halt", "--from", "901", "--reason", "precious")...)
	logs("kind=halted halt="+halt.String(), "precious")

	c.kill("v1", "v2")
	said := []string{"NO QUORUM", "Start or reconnect v1 and v2", "`belay recover`", "STALE", "LOCAL-UNSAFE"}
	for _, words := range said {
		outcome{exitRetry, words}.eventuallyOf(t, c.at("v0", "status")...)
	}
	outcome{exitRetry, `{"stale":true,`}.eventuallyOf(t, c.at("v0", "status", "--json")...)
	outcome{exitRetry, "messages from chain 901"}.eventuallyOf(t, c.at("v0", "halts")...)
	outcome{exitRetry, "MUST AGREE"}.eventuallyOf(t, c.at("v0", "nodes")...)
	outcome{exitRetry, "STALE"}.eventuallyOf(t, c.at("v0", "notices")...)
	wantMetrics(t, c.path("v0"), `belay_trouble{chain="",chain_name="",kind="no-quorum",name="",warning="false"} 1`)
	logs("precious", "kind=no-quorum text=", "Start or reconnect v1 and v2")

	c.start("v1", "v2")
	logs("Start or reconnect v1 and v2", "kind=no-quorum lasted=")
	outcome{0, "is lifted"}.eventuallyOf(t, c.at("v0", "resume", halt.String())...)
	logs("kind=halted halt=" + halt.String() + " lasted=")
}

func TestAValidatorThatStartsWithNoQuorumShowsWhatItLastKnew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 3)
	c.start("v0", "v1", "v2")
	outcome{0, "All is well."}.eventuallyOf(t, c.at("v0", "status")...)
	begin(t, c.at("v0", "halt", "--reason", "precious")...)
	note := notes.Of(load(t, c.path("v0"))).LastKnown()
	eventually.Holds(t, "the halt is saved", func() bool { return len(notes.Recall[api.LastKnown](note).Halts) > 0 })

	c.kill("v0", "v1", "v2")
	c.start("v0")
	for _, words := range []string{"NO QUORUM", "STALE", "LOCAL-UNSAFE"} {
		outcome{exitRetry, words}.eventuallyOf(t, c.at("v0", "status")...)
	}
	outcome{exitRetry, "precious"}.eventuallyOf(t, c.at("v0", "halts")...)
}
