package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

type network struct{ settlement, a, b *chain }

func newNetwork(t *testing.T) network {
	return network{newChain(t, 900).asSettlement(t), newChain(t, 901), newChain(t, 902)}
}

func (n network) initArgs(dir string, more ...string) []string {
	return append([]string{"init", dir, "--no-archive", "--settlement", n.settlement.endpoint.URL, "--inbox", chaintest.BatchInbox.Hex(), "--chain", n.a.endpoint.URL + "," + n.b.endpoint.URL}, more...)
}

// shortFile writes the configuration of a validator on its own, as a person would.
func (n network) shortFile(t *testing.T) string {
	entry := func(c *chain) string {
		return fmt.Sprintf("id: %s, rpc: %q, anchor: {hash: %v, timestamp: %d}", c.ID, c.endpoint.URL, c.genesis.Hash, c.genesis.Time)
	}
	host := loopback.Host(t)
	text := fmt.Sprintf("listen: {rpc: %q, admin: %q, peer: %q}\nnetwork:\n  settlement: {%s, inbox: %v}\n  chains: [{%s, block_time: 1h}, {%s, block_time: 1h}]\n",
		freeAddress(t, host), freeAddress(t, host), freeAddress(t, host), entry(n.settlement), chaintest.BatchInbox, entry(n.a), entry(n.b))
	path := filepath.Join(t.TempDir(), "belay.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMisuseIsExplained(t *testing.T) {
	for args, want := range map[string]outcome{
		"version":                            {0, "belay "},
		"completion bash":                    {0, "__start_belay"},
		"__complete check --min-level c":     {0, "cross-safe"},
		"statsu":                             {exitUsage, "Did you mean this? status"},
		"serve":                              {exitUsage, "For example: belay serve --config"},
		"serve --config missing.yaml":        {exitFailed, "missing.yaml: no such file"},
		"halt":                               {exitUsage, `"reason" not set`},
		"halt --reason x --chain 0":          {exitUsage, "no chain has the ID 0"},
		"resume 1":                           {exitUsage, "give --config or --jwt-secret"},
		"why one 5 --rpc http://127.0.0.1:1": {exitFailed, `"one" is not a chain ID, and asking for the chains' names failed`},
		"check {":                            {exitUsage, "reading the messages"},
		"check --min-level safe {}":          {exitUsage, `unknown level "safe"`},
		"status --rpc http://127.0.0.1:1":    {exitFailed, "belay: no answer from the validator at 127.0.0.1:1: connection refused Is it running?"},
		"--version":                          {0, "belay "},
	} {
		want.of(t, strings.Fields(args)...)
	}
}

func TestAnOperatorFollowsACascadeOnOneValidator(t *testing.T) {
	t.Parallel()
	// This runs after every test that is not parallel. By then genesisTime may be so long ago that doctor warns of it.
	begun := uint64(time.Now().Unix()) - 100
	n := network{newChainAt(t, 900, begun).asSettlement(t), newChainAt(t, 901, begun), newChainAt(t, 902, begun)}
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	// A poll that the machine delays earns a warning, so doctor may be run again.
	outcome{0, "ok chain 902 at " + config.NodeName(n.b.endpoint.URL) + " the anchor matches"}.eventuallyOf(t, with("doctor")...)
	n.serve(t, with("serve")...)
	outcome{0, "validator-0 leader"}.eventuallyOf(t, with("members")...)
	follower := background(t, with("notices", "--follow", "--json", "--after", "0")...)

	source, m := n.a.emit()
	consumer := n.b.consume(m)
	byTransaction := with("check", "901", source.Hash.Hex(), "0")
	asJSON := func(m message.Message) string { text, _ := json.Marshal(m); return string(text) }
	forged := m
	forged.PayloadHash[0]++
	byAccessList := with("check")
	for _, entry := range message.AccessList(m.Claim()) {
		byAccessList = append(byAccessList, entry.Hex())
	}
	outcome{0, "is cross-unsafe. It waits for chain"}.eventuallyOf(t, with("why", "902", "1")...)
	outcome{0, "valid at cross-unsafe"}.eventuallyOf(t, byTransaction...)
	outcome{0, "valid at cross-unsafe"}.eventuallyOf(t, byAccessList...)
	outcome{exitRetry, "retry: below-level"}.eventuallyOf(t, with("check", "--min-level", "cross-safe", asJSON(m))...)
	outcome{exitInvalid, `"reason":"no-such-log"`}.eventuallyOf(t, with("check", "--json", asJSON(forged))...)
	outcome{exitFailed, "logs 0 to 0, not 7"}.of(t, with("check", "901", source.Hash.Hex(), "7")...)
	outcome{exitRetry, "is not known"}.eventuallyOf(t, with("why", "902", "9")...)
	outcome{0, "902 1..1"}.eventuallyOf(t, with("exposure", "901", "1")...)
	outcome{0, "Latest notice: 0"}.eventuallyOf(t, with("status")...)

	halting := launch(t, with("halt", "--chain", "901", "--reason", "a drill", "--by", "ada")...)
	must(t, outcome{0, "of chain 901 is in force"}.mismatchOf(halting))
	halt := begunBy(t, halting)
	outcome{exitRetry, "retry: halted"}.eventuallyOf(t, byTransaction...)
	outcome{exitAttention, "HALTED: Halt " + halt.String()}.eventuallyOf(t, with("status")...)
	unknown := (halt + 1).String()
	outcome{exitFailed, "there is no halt " + unknown + "; `belay halts`"}.of(t, with("resume", unknown)...)
	outcome{0, "Halt " + halt.String() + " is lifted"}.of(t, with("resume", halt.String(), "--reason", "over", "--by", "bob")...)
	outcome{0, `by bob: "over"`}.eventuallyOf(t, with("halts")...)

	n.a.Move(n.a.genesis.Child())
	outcome{0, "Notice 1: rollback at chain 901 block 1:"}.eventuallyOf(t, with("notices")...)
	outcome{exitInvalid, "invalid: rolled-back"}.eventuallyOf(t, byTransaction...)
	outcome{exitInvalid, "it depends on chain 901 block 1:"}.eventuallyOf(t, with("why", "902", consumer.Hash.Hex())...)
	outcome{exitAttention, "owes a rebuild on block 0:"}.eventuallyOf(t, with("status")...)
	eventually.Succeeds(t, func() error {
		if !regexp.MustCompile(`"number":"0x1","time":"[^"]+","cause":"rollback"`).MatchString(follower.said.String()) {
			return fmt.Errorf("notices --follow said %q", follower.said.String())
		}
		return nil
	})
}

func TestAWrongChainIsNamedAndStopsNoOther(t *testing.T) {
	n := newNetwork(t)
	path := n.shortFile(t)
	cfg := load(t, path)
	cfg.Network.Chains[0].Nodes = []string{n.b.endpoint.URL}
	save(t, path, cfg)
	outcome{exitAttention, "serves chain 902, not 901"}.of(t, "doctor", "--config", path)
	validator := n.serve(t, "serve", "--config", path)
	n.b.Add()
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, "why", "902", "1", "--config", path)
	outcome{exitAttention, "SILENT: Belay cannot follow chain 901"}.eventuallyOf(t, "status", "--config", path)
	eventually.Succeeds(t, func() error {
		return expect(strings.Contains(validator.said.String(), "serves chain 902, not 901"), "it said %s", validator.said.String())
	})
}

func TestARefusedStartLeavesNoFiles(t *testing.T) {
	path := newNetwork(t).shortFile(t)
	cfg := load(t, path)
	cfg.Listen.Admin = "192.0.2.1:9651" // No machine has this address.
	save(t, path, cfg)
	outcome{exitFailed, "listening:"}.of(t, "serve", "--config", path)
	if !absent(cfg.DataDir) || !absent(cfg.JWTSecretFile) {
		t.Error("a refused start left files")
	}
}

func TestInitAnchorsEveryChainBeforeTheEarliestLastFinalBlock(t *testing.T) {
	n := network{newChain(t, 900), newChain(t, 901), newChain(t, 902)} // Settlement has no block but these.
	n.settlement.Add()
	first, second, third := n.a.Add(), n.a.Add(), n.a.Add()
	n.settlement.post(first)
	b1, b2 := n.b.Add(), n.b.Add()
	n.settlement.post(b1, b2, n.b.Add(), n.b.Add(), n.b.Add())
	n.settlement.post(second, third, n.a.Add())
	n.a.rewind(3) // the fourth was invalid
	n.settlement.Add()
	n.settlement.finalize()
	dir := filepath.Join(t.TempDir(), "cluster")
	outcome{0, "is ready"}.of(t, n.initArgs(dir)...)
	got := load(t, provision.ConfigPath(dir, "validator-0")).Network
	if want := (config.Anchor{Number: 2, Hash: second.Hash, Timestamp: second.Time}); got.Chains[0].Anchor != want ||
		got.Chains[1].Anchor != (config.Anchor{Number: 2, Hash: b2.Hash, Timestamp: second.Time}) ||
		got.Settlement.Anchor.Number != 2 || got.Settlement.Inbox == (common.Address{}) {
		t.Errorf("got %+v", got)
	}
	outcome{exitFailed, "file exists"}.of(t, n.initArgs(dir)...)
	outcome{exitFailed, "already has a member"}.of(t, "init", "member", dir, "validator-0", "127.0.0.1")
	outcome{0, "ok certificate for 127.0.0.1"}.of(t, "doctor", "--config", provision.ConfigPath(dir, "validator-0"))

	failed := dir + "-failed"
	outcome{exitFailed, "must name a real host"}.of(t, n.initArgs(failed, "--voter", "0.0.0.0")...)
	if !absent(failed) {
		t.Error("a failed init left files")
	}
}

func TestInitGivesAClusterThatWorksOverTLS(t *testing.T) {
	t.Parallel()
	n, host := newNetwork(t), loopback.Host(t)
	dir := filepath.Join(t.TempDir(), "cluster")
	outcome{0, "is ready"}.of(t, n.initArgs(dir, "--voter", strings.Join([]string{host, host, host}, ","))...)
	outcome{0, "belay serve"}.of(t, "init", "member", dir, "late-reader", host)
	outcome{0, "as a reader until"}.of(t, "init", "member", dir, "unseated", host, "--voter")
	serve := func(name string) string {
		path := provision.ConfigPath(dir, name)
		cfg := load(t, path)
		cfg.Listen.Admin = freeAddress(t, host)
		save(t, path, cfg)
		n.serve(t, "serve", "--config", path)
		return path
	}
	voter, _, _, reader := serve("validator-0"), serve("validator-1"), serve("validator-2"), serve("late-reader")
	outcome{0, "unseated reader"}.eventuallyOf(t, "members", "--config", serve("unseated"))
	source, _ := n.a.emit()
	n.settlement.post(source)
	n.settlement.finalize()
	outcome{0, "valid at finalized"}.eventuallyOf(t, "check", "--config", reader, "901", source.Hash.Hex(), "0")
	outcome{0, "late-reader reader"}.eventuallyOf(t, "members", "--config", voter)
	first := begin(t, "halt", "--config", voter, "--reason", "a drill")
	outcome{0, fmt.Sprintf(`{"halt":"%#x"}`, uint64(first+1))}.of(t, "halt", "--config", voter, "--reason", "another", "--json")
	outcome{exitAttention, "HALTED"}.eventuallyOf(t, "status", "--config", reader)
}
