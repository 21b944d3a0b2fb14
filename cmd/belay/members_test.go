package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

// No configuration is edited, so each validator restarts with a list of voters that is out of date.
func TestChangesOfMembersAndARollingRestartKeepEveryPromise(t *testing.T) {
	network := meridiantest.Run(t, "testdata/members.yaml")
	at := func(name string, args ...string) []string { return append(args, "--config", network.Config(name)) }
	everyone := []string{"validator-0", "validator-1", "validator-2", "reader-0", "reader-1"}
	wantVoters := func(want string) {
		t.Helper()
		for _, name := range everyone {
			awaitVoters(t, network.Config(name), want, len(everyone))
		}
	}
	// Each step begins on the heels of a rollback, which also shows that the load is still on.
	witness := clientOf(t, network.Config("validator-2"))
	afterARollback := func() {
		t.Helper()
		var first *api.Status
		eventually.Succeeds(t, func() error {
			status, err := witness.Status(t.Context())
			if err != nil {
				return err
			}
			first = cmp.Or(first, &status)
			return expect(status.Notice > first.Notice, "no notice after %d", first.Notice)
		})
	}
	wantVoters("validator-0 validator-1 validator-2")
	outcome{exitFailed, "start it first"}.of(t, at("validator-0", "members", "add", "stranger")...)
	outcome{exitFailed, "a voter already"}.of(t, at("validator-0", "members", "add", "validator-1")...)
	outcome{exitFailed, "stop it first"}.of(t, at("validator-0", "members", "remove", "reader-0")...)
	outcome{exitFailed, "is a reader"}.of(t, at("reader-1", "members", "add", "reader-1")...)

	afterARollback()
	outcome{0, "reader-0 is a voter"}.of(t, at("validator-1", "members", "add", "reader-0")...)
	wantVoters("reader-0 validator-0 validator-1 validator-2")
	afterARollback()
	outcome{0, "validator-0 is removed"}.of(t, at("validator-0", "members", "remove", "validator-0")...)
	wantVoters("reader-0 validator-1 validator-2")
	afterARollback()
	outcome{0, "validator-1 is no longer a voter"}.of(t, at("reader-0", "members", "replace", "validator-1", "reader-1")...)
	wantVoters("reader-0 reader-1 validator-2")

	for _, name := range everyone {
		afterARollback()
		old := stopServer(t, network.Config(name))
		eventually.Succeeds(t, func() error { return expect(serverOf(t, network.Config(name)) != old, "%s has not stopped", name) })
		wantVoters("reader-0 reader-1 validator-2")
	}
	if err := network.Verdict(); err != nil {
		t.Fatalf("the judge: %v", err)
	}
}

// stopServer sends SIGTERM to the process that serves a configuration, and returns its ID. It is no child of the
// test's, so its ID may pass to another at any time. The signal goes by a handle, which is taken before a second look.
func stopServer(t *testing.T, path string) int {
	t.Helper()
	id := serverOf(t, path)
	process, err := os.FindProcess(id)
	must(t, err)
	defer process.Release()
	if id == 0 || serverOf(t, path) != id {
		t.Fatalf("the process that served %s has ended by itself", path)
	}
	must(t, process.Signal(syscall.SIGTERM))
	return id
}

// serverOf returns the ID of the process that serves a configuration, or 0.
func serverOf(t *testing.T, path string) int {
	all, err := procfs.AllProcs()
	must(t, err)
	for _, p := range all {
		if args, _ := p.CmdLine(); slices.Contains(args, "serve") && slices.Contains(args, path) {
			return p.PID
		}
	}
	return 0
}

// awaitVoters waits until a validator is ready, hears all of so many members, and knows these as the voters.
func awaitVoters(t *testing.T, path, want string, members int) {
	t.Helper()
	c := clientOf(t, path)
	eventually.Succeeds(t, func() error {
		node, err := c.Node(t.Context())
		var voters []string
		for _, member := range node.Members {
			if member.Voter {
				voters = append(voters, member.Name)
			}
		}
		slices.Sort(voters)
		return expect(err == nil && node.Ready && len(node.Members) == members && allAlive(node.Members) && strings.Join(voters, " ") == want,
			"want the voters %s among %d, got %+v, %v", want, members, node, err)
	})
}

func TestADeadVoterIsReplacedAndAReaderForgotten(t *testing.T) {
	c := newCluster(t, load(t, newNetwork(t).shortFile(t)).Network, 3)
	c.start(c.voters...)
	outcome{0, "belay members add fresh"}.of(t, "init", "member", c.dir, "fresh", c.host, "--voter")
	outcome{0, "belay serve"}.of(t, "init", "member", c.dir, "reader", c.host)
	c.start("fresh", "reader")
	awaitVoters(t, c.path("v0"), "v0 v1 v2", 5)
	before := begin(t, c.at("v2", "halt", "--reason", "before")...)

	c.kill("v2", "reader")
	outcome{exitFailed, "too few of the voters"}.of(t, c.at("v0", "members", "replace", "v1", "fresh")...)
	outcome{0, "fresh is a voter"}.of(t, c.at("v0", "members", "replace", "v2", "fresh")...)
	outcome{0, "reader is removed"}.eventuallyOf(t, c.at("v0", "members", "remove", "reader")...)
	awaitVoters(t, c.path("fresh"), "fresh v0 v1", 3)

	c.kill("v0") // Only with the new voter is there a quorum now.
	before.next().of(t, c.at("fresh", "halt", "--reason", "after")...)
	c.awaitHalts("v1", "before", "after")
}

func TestAnAddedChainKeepsTheBatchesThatItHadPosted(t *testing.T) {
	n, late := newNetwork(t), newChain(t, 903)
	c := newCluster(t, load(t, n.shortFile(t)).Network, 3)
	c.start(c.voters...)
	// The late chain's third block is final too, but may have consumed from what the others have yet to finalize.
	n.settlement.Add(chaintest.Post(late.Add(), late.Add(), late.Add()), chaintest.Post(n.a.Add(), n.a.Add()), chaintest.Post(n.b.Add(), n.b.Add()))
	n.settlement.finalize()
	outcome{0, "is finalized"}.eventuallyOf(t, c.at("v0", "why", "901", "2")...)
	outcome{0, "is finalized"}.eventuallyOf(t, c.at("v0", "why", "902", "2")...)
	dropped := n.settlement.Add(chaintest.Post(late.Add()))
	c.awaitStatus("v0", func(s api.Status) bool { return s.Settlement.Head != nil && s.Settlement.Head.Number >= dropped.Number })

	outcome{exitFailed, "is given twice"}.of(t, c.at("v0", "chains", "add", n.settlement.endpoint.URL)...)
	outcome{0, "anchor: number: 1 "}.of(t, c.at("v0", "chains", "add", late.endpoint.URL)...)
	source, m := late.emit()
	n.settlement.post(source)
	n.settlement.post(n.a.Add(), n.a.Add(), n.a.consume(m))
	c.kill("v1")
	c.start("v1") // Its configuration does not name the chain.
	for _, name := range c.voters {
		outcome{0, "is cross-safe"}.eventuallyOf(t, c.at(name, "why", "901", "5")...)
	}

	n.settlement.Move(dropped.Parent.Child()) // This drops the batch that came with the chain.
	late.KeepFilling(t)
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, c.at("v2", "why", "903", "4")...)
	outcome{0, "is finalized"}.eventuallyOf(t, c.at("v2", "why", "903", "3")...)
}

func expect(holds bool, format string, args ...any) error {
	if holds {
		return nil
	}
	return fmt.Errorf(format, args...)
}
