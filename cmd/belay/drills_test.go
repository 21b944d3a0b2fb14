package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/message"
)

// drill is a simulated network under load, which each drill follows with a cluster of its own.
type drill struct {
	*meridiantest.Network
	network config.Network
	// message is a real one, as JSON.
	message string
}

func TestDrills(t *testing.T) {
	d := drill{Network: meridiantest.Up(t, "testdata/drills.yaml")}
	d.network = load(t, d.Config("validator-0")).Network
	d.message = firstMessage(t, d.network.Chains[0])
	t.Run("refusals", d.refusals)
	t.Run("backup and restore", d.backupAndRestore)
	t.Run("recover", d.recoverFromALostMajority)
	t.Run("add a chain", d.addChain)
}

func firstMessage(t *testing.T, chain config.Chain) string {
	node, err := ethclient.Dial(chain.URLs()[0])
	must(t, err)
	defer node.Close()
	receipts, err := node.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithHash(chain.Anchor.Hash, false))
	must(t, err)
	log := receipts[0].Logs[0]
	at := message.Position{ChainID: chain.ID, BlockNumber: chain.Anchor.Number, Timestamp: chain.Anchor.Timestamp}
	text, err := json.Marshal(message.Message{
		Identifier: message.Identifier{Origin: log.Address, Position: at}, PayloadHash: message.PayloadHash(log.Topics, log.Data),
	})
	must(t, err)
	return string(text)
}

// wantHaltedUntil confirms the chains, and has every voter follow the chains while it answers nothing valid, until
// the kept halt and the restore's are resumed. The halt after the kept one was lost, so its resume must lift nothing.
func (d drill) wantHaltedUntilResumed(t *testing.T, c *cluster, kept haltNumber) {
	t.Helper()
	outcome{exitAttention, "belay chains confirm"}.eventuallyOf(t, c.at("v0", "status")...)
	outcome{exitFailed, "follows these 3 chains"}.answering(t, "no", c.at("v0", "chains", "confirm", "--voters-stopped")...)
	outcome{0, "The chains are confirmed"}.answering(t, "yes", c.at("v0", "chains", "confirm", "--voters-stopped")...)
	outcome{exitFailed, "would do nothing"}.of(t, c.at("v0", "chains", "confirm", "--yes")...)
	outcome{0, ""}.eventuallyOf(t, c.at("v0", "notices")...)
	for _, name := range c.voters {
		outcome{exitRetry, "retry: halted"}.eventuallyOf(t, c.at(name, "check", d.message)...)
	}
	c.awaitFinality("v1", len(d.network.Chains))
	lost := (kept + 1).String()
	outcome{exitFailed, "no halt " + lost}.of(t, c.at("v1", "resume", lost)...)
	halts := c.awaitStatus("v1", func(s api.Status) bool { return len(s.Halts) == 2 }).Halts
	for _, halt := range []string{kept.String(), fmt.Sprint(uint64(halts[1].Number))} {
		outcome{0, "is lifted"}.of(t, c.at("v1", "resume", halt)...)
	}
	for _, name := range c.voters {
		outcome{0, "valid at finalized"}.eventuallyOf(t, c.at(name, "check", d.message)...)
	}
}

// logBytes returns where the agreed log ends in a backup. A restore can do without the transactions that follow it.
func logBytes(t *testing.T, backup []byte) int {
	rest := bytes.NewReader(backup)
	zipped, err := gzip.NewReader(rest)
	must(t, err)
	zipped.Multistream(false)
	_, err = io.Copy(io.Discard, zipped)
	must(t, err)
	return len(backup) - rest.Len()
}

func (d drill) backupAndRestore(t *testing.T) {
	c, file := newCluster(t, d.network, 3), filepath.Join(t.TempDir(), "backup")
	c.start(c.voters...)
	c.awaitHalts("v0")
	kept := begin(t, c.at("v0", "halt", "--reason", "saved")...)
	outcome{0, "The backup is in"}.eventuallyOf(t, c.at("v1", "backup", file)...)
	kept.next().of(t, c.at("v0", "halt", "--reason", "too late")...)
	whole, err := os.ReadFile(file)
	must(t, err)

	c.kill("v0")
	outcome{exitFailed, "holds a log"}.of(t, c.at("v0", "restore", file)...)
	c.loseDisk("v0")
	c.awaitHalts("v1", "saved", "too late")
	outcome{exitFailed, "the cluster is serving"}.of(t, c.at("v0", "restore", file, "--copy", "none")...)

	c.kill("v1")
	outcome{exitFailed, "cannot confirm"}.of(t, c.at("v2", "backup", file)...)
	c.kill("v2")
	c.loseDisk("v1") // v2 keeps a later log, which must not come back.
	must(t, os.WriteFile(file+".cut", whole[:logBytes(t, whole)-1], 0o600))
	outcome{exitFailed, "not a whole backup"}.of(t, c.at("v0", "restore", file+".cut")...)
	outcome{exitFailed, "add --copy none"}.of(t, c.at("v0", "restore", file)...)
	outcome{0, "comes up HALTED"}.of(t, c.at("v0", "restore", file, "--copy", "none")...)
	c.start(c.voters...)
	outcome{exitRetry, "v2 holds what the log of v0 lacks"}.eventuallyOf(t, c.at("v0", "status")...)
	c.kill(c.voters...)
	for _, name := range c.voters[1:] {
		must(t, os.RemoveAll(load(t, c.path(name)).LogDir()))
	}
	c.start(c.voters...)
	c.awaitHalts("v2", "saved", "restored from a backup")
	d.wantHaltedUntilResumed(t, c, kept)
}

func (d drill) recoverFromALostMajority(t *testing.T) {
	c := newCluster(t, d.network, 3)
	c.start(c.voters...)
	c.awaitHalts("v0")
	kept := begin(t, c.at("v0", "halt", "--reason", "held by all")...)
	outcome{exitFailed, "in use by a running validator"}.of(t, c.at("v0", "recover")...)
	c.kill("v0")
	kept.next().of(t, c.at("v1", "halt", "--reason", "held by the two that are lost")...)
	outcome{exitFailed, "the cluster is serving"}.of(t, c.at("v0", "recover", "--confirm", "drill")...)
	c.kill("v1", "v2")
	c.loseDisk("v1", "v2")

	before := c.files("v0")
	outcome{exitFailed, "held only by v1 or v2 is lost"}.of(t, c.at("v0", "recover")...)
	outcome{exitFailed, "nothing was changed"}.of(t, c.at("v0", "recover", "--confirm", "another")...)
	c.wantFiles("v0", before)
	outcome{0, "comes up HALTED"}.of(t, c.at("v0", "recover", "--confirm", "drill")...)
	c.start(c.voters...)
	c.awaitHalts("v2", "held by all", "recovered from a lost majority")
	d.wantHaltedUntilResumed(t, c, kept)
}

func (d drill) addChain(t *testing.T) {
	fewer := d.network
	fewer.Chains = fewer.Chains[:2]
	c := newCluster(t, fewer, 3)
	c.start(c.voters...)
	c.awaitFinality("v0", 2)
	outcome{0, "The cluster follows chain"}.of(t, c.at("v0", "chains", "add", d.network.Chains[2].URLs()[0])...)
	for range 3 { // The last is beyond the batches that came with it.
		c.awaitFinality("v1", 3)
	}
	outcome{0, "Latest notice: 0"}.eventuallyOf(t, c.at("v2", "status")...)
}

func (d drill) refusals(t *testing.T) {
	c := newCluster(t, d.network, 1)
	outcome{0, "belay serve"}.of(t, "init", "member", c.dir, "reader", c.host)
	c.start("v0", "reader")
	awaitVoters(t, c.path("v0"), "v0", 2)
	c.awaitStatus("reader", func(s api.Status) bool { return len(s.Chains) == 3 }) // It has made the files of a first start.
	c.kill("reader")
	original, err := os.ReadFile(c.path("reader"))
	must(t, err)
	before := c.files("reader")
	for says, spoil := range map[string]func(*config.Config){
		"expiry_window is 1h0m0s here": func(cfg *config.Config) { cfg.Network.ExpiryWindow = time.Hour },
		"is missing here":              func(cfg *config.Config) { cfg.Network.Chains = cfg.Network.Chains[:2] },
		"the cluster's settlement is":  func(cfg *config.Config) { cfg.Network.Settlement.Inbox[0]++ },
		"does not follow chain 7": func(cfg *config.Config) {
			other := newChain(t, 7)
			chain := config.Chain{ID: message.ChainIDFromUint64(7), Nodes: []string{other.endpoint.URL}, Anchor: config.Anchor{Hash: other.genesis.Hash, Timestamp: genesisTime}}
			cfg.Network.Chains = append(slices.Clone(cfg.Network.Chains), chain)
		},
		`of cluster "drill", not to`:       func(cfg *config.Config) { cfg.Cluster = "another" },
		`belongs to validator "reader" of`: func(cfg *config.Config) { cfg.Name = "another" },
	} {
		c.edit("reader", spoil)
		outcome{exitFailed, says}.of(t, c.at("reader", "serve")...)
		c.wantFiles("reader", before)
		must(t, os.WriteFile(c.path("reader"), original, 0o600))
	}
	c.awaitStatus("v0", func(s api.Status) bool { return len(s.Chains) == 3 && len(s.Halts) == 0 })
	c.start("reader")
	awaitVoters(t, c.path("reader"), "v0", 2)
}

// files returns the content of each file in a validator's data folder.
func (c *cluster) files(name string) map[string]string {
	files, root := map[string]string{}, os.DirFS(load(c.t, c.path(name)).DataDir)
	must(c.t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(root, path)
		files[path] = string(content)
		return err
	}))
	return files
}

func (c *cluster) wantFiles(name string, want map[string]string) {
	c.t.Helper()
	if got := c.files(name); len(want) == 0 || !maps.Equal(got, want) {
		c.t.Fatalf("the files of %s changed: %v, then %v", name, slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got)))
	}
}
