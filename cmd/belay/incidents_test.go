package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/proctest"
	"github.com/meridian-network/belay/test/s3test"
)

func TestWhyTakesABlockAsTheOtherCommandsPrintIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	n.serve(t, with("serve")...)
	source, m := n.a.emit()
	n.b.consume(m)
	middle := n.b.Add()
	n.b.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why", "902", "3")...)
	rival := n.a.Move(n.a.genesis.Child())
	outcome{0, fmt.Sprintf("Notice 1: rollback at chain 901 block %v Issued 20", source.Block)}.eventuallyOf(t, with("notices")...)

	_, shortHash, _ := strings.Cut(source.Block.String(), ":")
	for _, spelling := range []string{source.Block.String(), shortHash, "0x" + shortHash, source.Hash.Hex()} {
		outcome{exitInvalid, "was rolled back. Notice 1 undid it"}.eventuallyOf(t, with("why", "901", spelling)...)
	}
	outcome{exitInvalid, "it depends on chain 901"}.eventuallyOf(t, with("why", "902", middle.Block.String())...)
	outcome{0, fmt.Sprint("Another block of this number was undone: belay why 901 ", source.Block)}.eventuallyOf(t, with("why", "901", "1")...)
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why", "901", rival.Block.String())...)
	outcome{exitRetry, "is not known"}.eventuallyOf(t, with("why", "901", "1:deadbeef")...)
	outcome{exitFailed, "the halt was refused, and has NOT begun"}.of(t, with("halt", "--chain", "7", "--reason", "a slip")...)
}

func TestWithNoQuorumTheCommandsSayRetry(t *testing.T) {
	n := newNetwork(t)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 3)
	c.start("v0")
	outcome{exitRetry, "IT IS NOT READY"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{exitRetry, "cannot confirm its state with a quorum"}.eventuallyOf(t, c.at("v0", "why", "901", "1")...)
	c.start("v1", "v2")
	n.a.KeepFilling(t)
	n.b.KeepFilling(t)
	outcome{0, "All is well."}.eventuallyOf(t, c.at("v0", "status")...)
	c.kill("v2")
	outcome{exitAttention, "The validator v2 is not heard from."}.eventuallyOf(t, c.at("v0", "status")...)
}

func TestAfterACrashBesideADeadVoterStatusNamesTheWayOut(t *testing.T) {
	n, store := newNetwork(t), s3test.Start(t)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 3)
	for _, name := range c.voters {
		c.edit(name, func(cfg *config.Config) { cfg.Archive = &store.Archive })
	}
	c.start("v0", "v1", "v2")
	for _, name := range []string{"v0", "v1", "v2"} {
		outcome{0, "All is well."}.eventuallyOf(t, c.at(name, "status")...)
	}
	c.kill("v2")
	outcome{0, ""}.eventuallyOf(t, c.at("v0", "halt", "--reason", "precious")...)
	c.kill("v1")
	must(t, os.Remove(raftlog.MemberNotePath(recovery.LogConfig(load(t, c.path("v1")))))) // Its machine has rebooted.
	c.start("v1")
	outcome{exitRetry, "Or run `belay members skip v2`"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{exitFailed, "v0 is running"}.of(t, c.at("v0", "members", "skip", "v0")...)
	outcome{0, "has a quorum"}.eventuallyOf(t, c.at("v0", "members", "skip", "v2")...)
	c.awaitHalts("v1", "precious")
	c.start("v2")
	c.awaitHalts("v2", "precious")
}

// answering runs belay with a line on its standard input.
// It runs it again only if belay refuses for want of settlement, as it rightly does just after the machine has stalled.
func (o outcome) answering(t *testing.T, line string, args ...string) {
	t.Helper()
	var mismatch error
	eventually.Succeeds(t, func() error {
		p := prepare(nil, args...)
		p.Stdin = strings.NewReader(line + "\n")
		proctest.Start(t, p.Cmd, &p.said)
		mismatch = o.mismatchOf(p)
		return expect(!strings.Contains(p.said.String(), "settlement is not heard"), "%v", mismatch)
	})
	must(t, mismatch)
}

func TestAnOperatorFindsADeadChainAndAbandonsIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	cfg := load(t, path)
	cfg.Network.Chains[0].Name = "one"
	save(t, path, cfg)
	with := func(args string) []string { return append(strings.Fields(args), "--config", path) }
	n.serve(t, with("serve")...)
	_, m := n.a.emit()
	n.b.consume(m)
	n.b.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why 902 2")...)
	outcome{exitFailed, "is not silent"}.eventuallyOf(t, with("chains abandon 901 --reason dead")...)
	outcome{exitFailed, "hear"}.of(t, with("chains abandon 901 --reason dead --yes")...)

	n.a.endpoint.Hold(chaintest.Everything)
	for _, says := range []string{"SILENT: Belay cannot follow chain 901 (one)", "Held up by it: 902.", "`belay chains abandon 901", "waits for 901 (one)"} {
		outcome{exitAttention, says}.eventuallyOf(t, with("status")...)
	}
	outcome{exitAttention, "unreachable"}.eventuallyOf(t, with("nodes")...)
	node := config.NodeName(n.a.endpoint.URL)
	wantMetrics(t, path, `belay_chain_problem{chain="901",kind="silent"} 1`, `belay_chain_problem{chain="902",kind="silent"} 0`,
		`belay_chain_waits{chain="902",waits_for="901"} 1`, `belay_node_head{chain="901",node="`+node+`"} 1`,
		`belay_node_state{chain="901",node="`+node+`",state="unreachable"} 1`)

	outcome{exitFailed, "902 1..2"}.answering(t, "no", with("chains abandon 901 --reason dead")...)
	outcome{0, "No notices."}.of(t, with("notices")...)
	outcome{0, "Chain 901 is abandoned, by notice 1."}.answering(t, "yes", with("chains abandon 901 --reason dead")...)
	outcome{0, "Notice 1: abandoned at chain 901"}.of(t, with("notices")...)
	n.b.Move(n.b.genesis.Child())
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why 902 1")...)
	outcome{exitAttention, "ABANDONED: Chain 901 (one) was abandoned"}.eventuallyOf(t, with("status")...)
	wantMetrics(t, path, `belay_chain_abandoned{chain="901"} 1`)

	outcome{exitFailed, "would do nothing"}.of(t, with("chains abandon 901 --reason dead --yes")...)
	outcome{0, "Chain 901 is retired"}.of(t, with("chains retire 901 --reason gone --yes")...)
	outcome{exitFailed, "would do nothing"}.of(t, with("chains retire 901 --reason gone --yes")...)
	outcome{exitFailed, "cannot be taken back"}.of(t, with("chains readmit 901 --yes")...)
	outcome{0, "retired"}.eventuallyOf(t, with("status")...)
	outcome{0, "902"}.eventuallyOf(t, with("nodes")...)
}

func TestACycleIsShownAsARing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	hello := chaintest.Emit("hello")
	fromA, fromB := n.a.genesis.Foresee(1, hello), n.b.genesis.Foresee(1, hello)
	a, b := n.a.Add(chaintest.Consume(fromB), hello), n.b.Add(chaintest.Consume(fromA), hello)
	ring := fmt.Sprintf("┌> chain 901 block %v needs a log of │ chain 902 block %v, which needs a log of └─ the first again", a.Block, b.Block)
	outcome{0, ring}.eventuallyOf(t, "notices", "--config", path)
}
