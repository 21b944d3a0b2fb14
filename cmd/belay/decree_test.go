package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/loopback"
)

// on returns a function that makes a command line for a configuration.
func on(path string) func(format string, args ...any) []string {
	return func(format string, args ...any) []string {
		return append(strings.Fields(fmt.Sprintf(format, args...)), "--config", path)
	}
}

// Chain 901's node shows heads, so it is heard, but it serves no receipts.
func TestAnOperatorAbandonsAChainThatIsHeardAndReadmitsIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	with := on(n.shortFile(t))
	n.serve(t, with("serve")...)
	n.a.endpoint.Hold(chaintest.Receipts)
	_, m := n.a.emit()
	n.b.consume(m)
	outcome{0, "It waits for chain 901"}.eventuallyOf(t, with("why 902 1")...)
	outcome{exitFailed, "--force goes ahead"}.of(t, with("chains abandon 901 --reason stuck --yes")...)
	outcome{exitFailed, "would do nothing"}.of(t, with("chains readmit 901 --yes")...)

	outcome{exitFailed, "902 1..1"}.answering(t, "no", with("chains abandon 901 --force --reason stuck")...)
	outcome{0, "No notices."}.of(t, with("notices")...)
	outcome{0, "Chain 901 is abandoned, by notice 1."}.answering(t, "yes", with("chains abandon 901 --force --reason stuck")...)
	outcome{exitFailed, "would do nothing"}.of(t, with("chains abandon 901 --force --reason stuck --yes")...)

	n.a.endpoint.Heal()
	n.a.Add()
	n.b.Move(n.b.genesis.Child())
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why 902 1")...)
	outcome{exitAttention, "belay chains readmit 901"}.eventuallyOf(t, with("status")...)
	outcome{exitFailed, "nothing was changed"}.answering(t, "no", with("chains readmit 901")...)
	outcome{0, "Chain 901 is readmitted."}.answering(t, "yes", with("chains readmit 901")...)
	outcome{0, "is cross-unsafe"}.eventuallyOf(t, with("why 901 %v", n.a.Add().Hash)...)
	outcome{0, "All is well."}.eventuallyOf(t, with("status")...)
}

func TestAnOperatorVoidsAPostedBlock(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	with := on(n.shortFile(t))
	n.serve(t, with("serve")...)
	final := n.a.Add()
	n.settlement.post(final)
	n.settlement.finalize()
	source, m := n.a.emit()
	n.settlement.Add(chaintest.Post(source), chaintest.Post(n.b.consume(m)))
	outcome{0, "is cross-safe"}.eventuallyOf(t, with("why 902 1")...)
	outcome{0, "is finalized"}.eventuallyOf(t, with("why 901 1")...)
	outcome{exitFailed, "final"}.of(t, with("void 901 %v --reason slip --yes", final.Block)...)
	outcome{exitFailed, "is not known"}.of(t, with("void 901 9 --reason slip --yes")...)
	outcome{exitFailed, "follows no chain 7"}.of(t, with("void 7 1 --reason slip --yes")...)

	outcome{exitFailed, "902 1..1"}.answering(t, "no", with("void 901 %v --reason stolen", source.Block)...)
	outcome{0, "No notices."}.of(t, with("notices")...)
	outcome{0, "is void, by notice 1."}.answering(t, "yes", with("void 901 %v --reason stolen", source.Block)...)
	outcome{0, "Notice 1: voided at chain 901 block 2:"}.of(t, with("notices")...)
	outcome{exitInvalid, "it depends on chain 901"}.eventuallyOf(t, with("why 902 1")...)
	outcome{exitFailed, "nothing"}.of(t, with("void 901 %v --reason stolen --yes", source.Hash)...)

	n.settlement.post(n.a.Move(final.Child()))
	outcome{0, "is cross-safe"}.eventuallyOf(t, with("why 901 2")...)
}

// leave has a chain post a block, and then a sibling in its place.
func (n network) leave(c *chain) (left, instead *chaintest.Block) {
	left, instead = c.Head().Child(), c.Add()
	n.settlement.Add(chaintest.Post(left), chaintest.Post(instead))
	return left, instead
}

func TestEachCommandThatReadsHistoryAsksToVoidWhatAChainHasLeft(t *testing.T) {
	n, late := newNetwork(t), newChain(t, 903)
	c := &cluster{t: t, dir: filepath.Join(t.TempDir(), "cluster"), host: loopback.Host(t), running: map[string]*process{}}
	const name = "validator-0"
	with, file := on(provision.ConfigPath(c.dir, name)), filepath.Join(t.TempDir(), "backup")
	// voids has a chain leave a block. A command must list that, and do nothing until the answer is yes.
	voids := func(by *chain, done string, args []string) (instead *chaintest.Block) {
		left, instead := n.leave(by)
		n.settlement.finalize()
		listed := fmt.Sprintf("%v %d..%[2]d %v", by.ID, left.Number, left.Hash)
		outcome{exitFailed, listed}.answering(t, "no", args...)
		outcome{0, done}.answering(t, "yes", args...)
		return instead
	}
	finalizes := func(b *chaintest.Block) {
		outcome{0, "is finalized"}.eventuallyOf(t, with("why %v %v", b.Chain.ID, b.Hash)...)
	}
	restart := func() {
		c.start(name)
		outcome{0, "confirmed"}.eventuallyOf(t, with("chains confirm --voters-stopped --yes")...)
	}

	b := voids(n.a, "is ready", n.initArgs(c.dir, "--voter", c.host, "--cluster", "drill"))
	c.start(name)
	t.Cleanup(func() { c.kill(name) })
	finalizes(b)
	finalizes(voids(late, "The cluster follows chain 903", with("chains add %s", late.endpoint.URL)))

	outcome{0, "The backup is in"}.of(t, with("backup %s", file)...)
	c.kill(name)
	b = voids(n.b, "comes up HALTED", with("recover --confirm drill"))
	restart()
	finalizes(b)

	c.kill(name)
	c.loseDisk(name)
	n.b.endpoint.Restart(n.a.Chain)
	outcome{exitFailed, "--skip"}.of(t, with("restore %s --copy none --yes", file)...)
	outcome{0, "comes up HALTED"}.of(t, with("restore %s --copy none --skip 902", file)...) // It finds nothing, so it does not ask.
	c.loseDisk(name)
	n.b.endpoint.Restart(n.b.Chain)
	outcome{exitFailed, "--yes does not answer this"}.of(t, with("restore %s --copy none --yes", file)...)
	outcome{0, "comes up HALTED"}.answering(t, "yes", with("restore %s --copy none --yes", file)...)
	restart()
	finalizes(b)
}

// Both chains are final well above the block that A left, so its rival would be trusted history.
func TestInitAndChainsAddAskAboutABlockThatWasLeftBelowTheAnchor(t *testing.T) {
	n, late := newNetwork(t), newChain(t, 903)
	c := &cluster{t: t, dir: filepath.Join(t.TempDir(), "cluster"), host: loopback.Host(t), running: map[string]*process{}}
	const name = "validator-0"
	with, listed := on(provision.ConfigPath(c.dir, name)), map[*chain]string{}
	for _, by := range []*chain{n.a, late} {
		left, _ := n.leave(by)
		listed[by] = fmt.Sprintf("%v %d..%[2]d %v", by.ID, left.Number, left.Hash)
	}
	for _, by := range []*chain{n.a, n.b, late} {
		n.settlement.post(by.Add(), by.Add(), by.Add(), by.Add())
	}
	n.settlement.finalize()

	args := n.initArgs(c.dir, "--voter", c.host)
	outcome{exitFailed, listed[n.a]}.answering(t, "no", args...)
	outcome{0, "is ready"}.answering(t, "yes", args...)
	c.start(name)
	t.Cleanup(func() { c.kill(name) })
	outcome{0, "is finalized"}.eventuallyOf(t, with("why %v %v", n.a.ID, n.a.Head().Hash)...)
	outcome{exitFailed, listed[late]}.answering(t, "no", with("chains add %s", late.endpoint.URL)...)
	outcome{0, "The cluster follows chain 903"}.answering(t, "yes", with("chains add %s", late.endpoint.URL)...)
}
