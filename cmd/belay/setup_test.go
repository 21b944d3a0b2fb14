package main

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/chaintest"
)

// initNetwork runs init with more flags, and returns the network that it wrote.
func (n network) initNetwork(t *testing.T, more ...string) config.Network {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "cluster")
	outcome{0, "is ready"}.of(t, n.initArgs(dir, more...)...)
	return load(t, provision.ConfigPath(dir, "validator-0")).Network
}

func TestInitGroupsNodesByChain(t *testing.T) {
	n := newNetwork(t)
	replica, sequencer, settlement := n.a.Serve(t).URL, n.a.Serve(t).URL, n.settlement.Serve(t).URL
	got := n.initNetwork(t, "--chain", replica, "--chain", replica+"/", "--settlement", settlement,
		"--sequencer", sequencer, "--sequencer", n.b.endpoint.URL, "--name", "901=one")
	a, b := got.Chains[0], got.Chains[1]
	if len(got.Chains) != 2 || len(got.Settlement.URLs()) != 2 || a.Name != "one" || a.MustAgree() != 2 ||
		!slices.Equal(a.URLs(), []string{sequencer, n.a.endpoint.URL, replica}) || len(b.URLs()) != 1 || b.Sequencer != n.b.endpoint.URL {
		t.Errorf("got %+v", got)
	}

	for flags, want := range map[string]outcome{
		"--settlement " + replica:                  {exitFailed, "must be nodes of one chain"},
		"--sequencer " + replica + "," + sequencer: {exitFailed, "has one sequencer"},
		"--block-time 7=2s":                        {exitUsage, "none of the nodes given serves it"},
		"--block-time 901=2":                       {exitUsage, "is not a time"},
	} {
		want.of(t, n.initArgs(filepath.Join(t.TempDir(), "cluster"), strings.Fields(flags)...)...)
	}
}

func TestInitTakesChainsWhoseOnlyNodesAreTheirSequencers(t *testing.T) {
	n, dir := newNetwork(t), filepath.Join(t.TempDir(), "cluster")
	args := []string{"init", dir, "--no-archive", "--settlement", n.settlement.endpoint.URL, "--inbox", chaintest.BatchInbox.Hex()}
	outcome{exitUsage, "with --chain or --sequencer"}.of(t, args...)
	outcome{0, "is ready"}.of(t, append(args, "--sequencer", n.a.endpoint.URL)...)
	chains := load(t, provision.ConfigPath(dir, "validator-0")).Network.Chains
	if len(chains) != 1 || chains[0].Sequencer != n.a.endpoint.URL {
		t.Errorf("got %+v", chains)
	}
}

func TestInitMeasuresTheBlockTimesThatItIsNotGiven(t *testing.T) {
	n := newNetwork(t)
	for i := range uint64(10) {
		n.a.Move(n.a.Head().ChildAt(uint64(time.Now().Unix()) + 60 + 12*i))
		n.b.Add()
	}
	path := n.shortFile(t)
	cfg := load(t, path)
	cfg.Network.Chains[0].BlockTime = 0
	save(t, path, cfg)
	outcome{0, "warning chain 901 block time none is set, " + provision.NoBlockTime + ". Set block_time: 12s"}.of(t, "doctor", "-c", path)
	got := n.initNetwork(t, "--block-time", "900=250ms")
	if s, a, b := got.Settlement.BlockTime, got.Chains[0].BlockTime, got.Chains[1].BlockTime; s != 250*time.Millisecond || a != 12*time.Second || b != 0 {
		t.Errorf("got block times of %v for settlement, %v for the steady chain, and %v for the idle one", s, a, b)
	}
}

func TestInitTakesNoAnchorOnOneNodesWord(t *testing.T) {
	n := newNetwork(t)
	posted := n.a.Add()
	n.settlement.post(posted)
	n.settlement.post(n.b.Add())
	final := n.settlement.Head()
	n.settlement.Add(chaintest.Post(n.a.Add()), chaintest.Post(n.b.Add()))
	n.settlement.finalize()
	honest := []string{"--settlement", n.settlement.Serve(t).URL + "," + n.settlement.Serve(t).URL}

	// The first node given has a settlement of its own, which has finalized more.
	madeUp := chaintest.New("made up/", 900, genesisTime)
	for range 3 {
		madeUp.Add()
	}
	madeUp.Finalize(madeUp.Add())
	n.settlement.endpoint.Restart(madeUp)
	if got := n.initNetwork(t, honest...); got.Settlement.Anchor.Hash != final.Hash || got.Chains[0].Anchor.Hash != posted.Hash {
		t.Errorf("got %+v", got)
	}
	outcome{exitFailed, "too few nodes agree"}.of(t,
		n.initArgs(filepath.Join(t.TempDir(), "cluster"), "--settlement", n.settlement.Serve(t).URL, "--block-time", "900=0")...)
}

func TestErrorsOfSetUpKeepAURLsSecrets(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	outcome{0, "All is well"}.eventuallyOf(t, "status", "--config", path)
	for _, url := range []string{"http://me:hunter2@127.0.0.1:1/hunter2", "ws://me:hunter2@127.0.0.1:1/hunter2", "me:hunter2@host", "http://me:hunter2@[/"} {
		for _, args := range [][]string{
			n.initArgs(filepath.Join(t.TempDir(), "cluster"), "--chain", url), {"chains", "add", url, "-c", path}, {"nodes", "add", "901", url, "-c", path},
		} {
			if p := launch(t, args...); p.wait() != exitFailed || strings.Contains(p.said.String(), "hunter2") {
				t.Errorf("belay %v said: %s", args, p.said.String())
			}
		}
	}
}

func TestDoctorTestsEveryNodeAndTheInbox(t *testing.T) {
	n := newNetwork(t)
	path, replica := n.shortFile(t), n.a.Serve(t)
	cfg := load(t, path)
	cfg.Network.Chains[0].Nodes = append(cfg.Network.Chains[0].Nodes, replica.URL)
	save(t, path, cfg)
	outcome{0, "Either the network is new, or the address is wrong"}.of(t, "doctor", "-c", path)

	n.settlement.Pause()
	n.settlement.post(n.a.Add())
	n.settlement.Add()
	outcome{0, "has posted a batch within the last 2 blocks"}.of(t, "doctor", "-c", path)
	n.settlement.Resume()

	replica.Tamper(chaintest.Receipts, func(string) string {
		return `{"jsonrpc":"2.0","id":1,"error":{"code":-32601,"message":"no such method"}}`
	})
	outcome{exitAttention, "failed chain 901 at " + config.NodeName(replica.URL) + " it serves no usable receipts"}.of(t, "doctor", "-c", path)
	replica.Heal()

	cfg.Network.Settlement.Inbox[0]++
	save(t, path, cfg)
	outcome{exitAttention, fmt.Sprintf("but %v has: that may be the inbox", chaintest.BatchInbox)}.of(t, "doctor", "-c", path)
}

func TestDoctorDoubtsASettlementNodeThatCallsItsHeadFinalized(t *testing.T) {
	n := newNetwork(t)
	path, doubt := n.shortFile(t), "it calls its head"
	n.settlement.Finalize(n.settlement.Add())
	n.settlement.Add()
	if said := saying(t, "doctor", "-c", path); strings.Contains(said, doubt) {
		t.Errorf("a sound node is doubted: %s", said)
	}
	n.settlement.endpoint.CallFinal(n.settlement.Add().Child().Child())
	outcome{0, "warning settlement at " + config.NodeName(n.settlement.endpoint.URL) + " " + doubt}.of(t, "doctor", "-c", path)
}

func TestNodesAreAddedReplacedAndRemoved(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	outcome{0, "All is well"}.eventuallyOf(t, "status", "--config", path)
	want := agreed(t, path)
	first, second, third, fourth := n.a.endpoint.URL, n.a.Serve(t).URL, n.a.Serve(t).URL, n.a.Serve(t).URL
	edit := func(o outcome, args string, urls ...string) {
		t.Helper()
		o.of(t, append(strings.Fields(args), "--config", path)...)
		if got := (config.Chain{}).With(agreed(t, path).Chains[0]).URLs(); !slices.Equal(got, urls) {
			t.Fatalf("after %s, the nodes are %v, want %v", args, got, urls)
		}
	}
	done := outcome{0, "no validator needs a restart"}
	edit(outcome{exitFailed, "serves chain 902, not 901"}, "nodes add 901 "+n.b.endpoint.URL, first)
	edit(outcome{exitFailed, "already a node"}, "nodes add 901 "+first+"/", first)
	edit(outcome{exitFailed, "give the URLs of 1 to"}, "nodes remove 901 "+first, first)
	edit(outcome{exitUsage, "has no chain 7"}, "nodes remove 7 "+first, first)
	edit(done, "nodes add 901 "+second, first, second)
	edit(done, "nodes add 901 --sequencer --agree 3 "+third, third, first, second)
	edit(done, "nodes replace 901 "+config.NodeName(third)+" "+fourth, fourth, first, second)
	edit(outcome{exitUsage, "give exactly one of the nodes"}, "nodes remove 901 "+third, fourth, first, second)
	edit(outcome{exitFailed, "it must be 2 to 2, not 3"}, "nodes remove 901 "+fourth, fourth, first, second)
	edit(done, "nodes remove 901 --agree 0 "+fourth, first, second)
	edit(done, "nodes remove 901 "+second, first)

	if got := agreed(t, path); !reflect.DeepEqual(got, want) {
		t.Errorf("the edits changed more than the nodes: got %+v, want %+v", got, want)
	}
}
