package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/chaintest"
)

func saying(t *testing.T, args ...string) string {
	t.Helper()
	p := launch(t, args...)
	p.wait()
	return p.said.String()
}

// BelayChainIgnoresHalt pages, and the runbook says to begin with status.
func TestStatusNamesAChainThatIgnoresAHalt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	_, m := n.a.emit()
	n.b.consume(m)
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, "why", "902", "1", "--config", path)
	begin(t, "halt", "--reason", "a drill", "--config", path)
	n.b.goesPastAHalt()
	n.b.consume(m)
	wantMetrics(t, path, `belay_consumed_while_halted{chain="902"} 1`)

	if said := saying(t, "status", "--config", path); !strings.Contains(strings.ToLower(said), "chain 902") {
		t.Errorf("the diagnosis does not name the chain that went on consuming:\n%s", said)
	}
	outcome{exitAttention, "Chain 902 ignores it, and has consumed 1 message since."}.eventuallyOf(t, "status", "--config", path)
}

func TestDoctorFailsAFrozenNode(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path, frozen := n.shortFile(t), n.a.Serve(t)
	frozen.Lag(n.a.Add())
	cfg := load(t, path)
	cfg.Network.Chains[0].Nodes, cfg.Network.Chains[0].BlockTime = append(cfg.Network.Chains[0].Nodes, frozen.URL), time.Second
	save(t, path, cfg)
	n.a.Move(n.a.Head().ChildAt(uint64(time.Now().Add(time.Hour).Unix()))) // It stays fresh, however slow the machine is.
	said := strings.Join(strings.Fields(saying(t, "doctor", "--config", path)), " ")
	if strings.Count(said, "it is frozen") != 1 || !strings.Contains(said, "failed chain 901 at "+config.NodeName(frozen.URL)+" it is frozen") {
		t.Errorf("one node of two is frozen, and doctor said: %s", said)
	}
	n.a.rewind(1)
	outcome{0, "No other node is further, so the chain may have stopped"}.of(t, "doctor", "--config", path)
}

func TestInitRefusesAnInboxThatTheChainsDoNotUse(t *testing.T) {
	n, wrong := newNetwork(t), chaintest.BatchInbox
	n.settlement.post(n.a.Add())
	wrong[0]++
	outcome{exitFailed, "that may be the inbox"}.of(t, n.initArgs(filepath.Join(t.TempDir(), "cluster"), "--inbox", wrong.Hex())...)
}

func TestAPreviewSaysThatSettlementCannotBeSeen(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	a1 := n.a.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, "why", "901", "1", "--config", path)
	abandon := []string{"chains", "abandon", "901", "--force", "--reason", "a drill", "--config", path}
	outcome{exitFailed, "more may be undone than is shown. To abandon it, type yes"}.eventuallyOf(t, abandon...)
	n.settlement.endpoint.Hold(chaintest.Everything)
	outcome{exitFailed, "yet to read settlement"}.eventuallyOf(t, abandon...)
	outcome{exitFailed, "BELAY CANNOT SEE SETTLEMENT"}.eventuallyOf(t, "void", "901", a1.Hash.Hex(), "--reason", "a drill", "--config", path)
}

func TestACommandThatDoesNothingFails(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args string) []string { return append(strings.Fields(args), "--config", path) }
	outcome{exitUsage, "give one of its commands"}.of(t, "keys")
	n.serve(t, with("serve")...)
	outcome{0, "All is well"}.eventuallyOf(t, with("status")...)
	first := begin(t, with("halt --reason first")...)
	outcome{0, "Halt " + first.String() + " is lifted"}.of(t, with("resume "+first.String())...)
	first.next().of(t, with("halt --reason second")...)
	outcome{exitFailed, "halt " + first.String() + " was lifted"}.of(t, with("resume "+first.String())...)
	outcome{0, "is changed"}.of(t, with("nodes add 901 --sequencer "+n.a.endpoint.URL)...)
	outcome{exitFailed, "already a node"}.of(t, with("nodes add 901 --sequencer "+n.a.endpoint.URL)...)
}

func TestAChainThatTheFileGivesAnotherAnchorIsNotAdded(t *testing.T) {
	t.Parallel()
	n, late := newNetwork(t), newChain(t, 903)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	outcome{0, "All is well"}.eventuallyOf(t, "status", "--config", path)
	cfg, guessed := load(t, path), late.Add()
	cfg.Network.Chains = append(cfg.Network.Chains, config.Chain{
		ID: late.ID, Nodes: []string{late.endpoint.URL}, Anchor: config.Anchor{Number: 1, Hash: guessed.Hash, Timestamp: guessed.Time},
	})
	save(t, path, cfg)
	outcome{exitFailed, "take the chain out of that file"}.of(t, "chains", "add", late.endpoint.URL, "--config", path)
	cfg.Network.Chains = cfg.Network.Chains[:len(cfg.Network.Chains)-1]
	save(t, path, cfg)
	outcome{0, "anchor: number: 0 "}.of(t, "chains", "add", late.endpoint.URL, "--config", path)
}

func TestVotersAreReplacedAndRenewedAgainAndAgainWithTheirFoldersMoved(t *testing.T) {
	dir, hosts := filepath.Join(t.TempDir(), "cluster"), t.TempDir()
	outcome{0, "is ready"}.of(t, newNetwork(t).initArgs(dir, "--voter", "127.0.0.1,127.0.0.2,127.0.0.3")...)
	move := func(name string) string {
		must(t, os.Rename(filepath.Join(dir, name), filepath.Join(hosts, name)))
		return provision.ConfigPath(hosts, name)
	}
	present := move("validator-0")
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		outcome{0, "members add " + name}.of(t, "init", "member", dir, name, "127.0.0.4", "--voter", "--like", present)
		present = move(name)
		cfg := load(t, present)
		cfg.Voters = cfg.Voters[1:] // as after `members replace`
		save(t, present, cfg)
	}
	outcome{exitFailed, "If that one has lost its folder"}.of(t, "init", "member", dir, "e", "127.0.0.4", "--voter")

	// The renewed certificate fits the key that only the member's machine has.
	renewed := filepath.Join(dir, ".members", "e", "cert.pem")
	outcome{0, renewed}.of(t, "certs", "renew", dir)
	must(t, os.Rename(renewed, load(t, present).TLS.CertFile))
	outcome{0, "ok certificate for 127.0.0.4"}.of(t, "doctor", "--config", present)

	must(t, os.RemoveAll(filepath.Join(dir, ".members"))) // as an earlier version left it
	outcome{exitFailed, "neither the folder of validator-0 nor a record"}.of(t, "certs", "renew", dir)
}

func TestAVoidThatIsRepeatedUnaskedSparesTheRebuiltBlock(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	n.serve(t, "serve", "--config", path)
	a1 := n.a.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, "why", "901", "1", "--config", path)
	void := func(block string) []string {
		return []string{"void", "901", block, "--yes", "--reason", "a drill", "--config", path}
	}
	for _, changing := range []string{"1", "cross-unsafe"} {
		outcome{exitUsage, "is now " + a1.Block.String()}.eventuallyOf(t, void(changing)...)
	}
	outcome{0, "is void"}.eventuallyOf(t, void(a1.Block.String())...)
}

func TestAKeysNameSteersNoTerminal(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	background(t, "serve", "--config", path)
	outcome{0, "belay_"}.eventuallyOf(t, "keys", "issue", "gw\u202e", "--config", path)
	outcome{0, `gw\u202e`}.eventuallyOf(t, "keys", "list", "--config", path)
	outcome{exitFailed, "control character"}.of(t, "keys", "issue", "gw\x1b[2J\r", "--config", path)
}

func TestAVoidByNumberAndShortHashNeedsNoNode(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.a.Add()
	n.a.genesis = n.a.Add() // It is the anchor, so only a node could have every final block.
	path := n.shortFile(t)
	replaceIn(t, path, "hash: "+n.a.genesis.Hash.Hex(), "number: 2, hash: "+n.a.genesis.Hash.Hex())
	n.a.endpoint.Hold(chaintest.Everything)
	n.serve(t, "serve", "--config", path)
	withheld := n.a.Add()
	n.settlement.post(withheld)
	outcome{0, "is void"}.eventuallyOf(t, "void", "901", withheld.Block.String(), "--yes", "--reason", "a drill", "--config", path)
}
