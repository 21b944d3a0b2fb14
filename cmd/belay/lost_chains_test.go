package main

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

const chainsNote, confirmChains = ".memory.chains", "chains confirm --voters-stopped --yes"

// loseAnchor adds a chain after the backup, above some history. It then restores, with no note of that anchor.
// The note is kept beside the backup.
func (v *lone) loseAnchor(history func(late *chain), beforeTheRestore ...func()) (late *chain, addAgain string) {
	late = newChain(v.t, 903)
	v.finalizeRounds(2, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)
	v.says("The backup is in", "backup %s", v.backup)
	history(late)
	v.finalizeRounds(5, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)

	unnamed, err := os.ReadFile(v.path)
	must(v.t, err)
	add := "chains add --block-time 903=0 " + late.endpoint.URL
	v.says("The cluster follows chain 903", "%s", add)
	v.finalizeRounds(1, late)
	v.awaitFinal(late)

	must(v.t, os.WriteFile(v.path, unnamed, 0o600))
	for _, do := range beforeTheRestore {
		do()
	}
	must(v.t, os.Rename(v.path+chainsNote, v.backup+chainsNote))
	v.restore()
	return late, add
}

// consumeFromAStranger adds and posts a block that consumes from a chain which no cluster has followed.
func (v *lone) consumeFromAStranger(c *chain) *chaintest.Block {
	_, foreign := newChain(v.t, 77).emit()
	b := c.consume(foreign)
	v.settlement.post(b)
	return b
}

// nameInFile stops the validator, and gives its file a chain with an anchor.
func (v *lone) nameInFile(c *chain, anchor *chaintest.Block) {
	must(v.t, v.process.Process.Signal(os.Interrupt))
	v.process.wait()
	cfg := load(v.t, v.path)
	entry := cfg.Network.Chains[0]
	entry.ID, entry.Name, entry.Nodes = c.ID, "late", []string{c.endpoint.URL}
	entry.Anchor = config.Anchor{Number: anchor.Number, Hash: anchor.Hash, Timestamp: anchor.Time}
	cfg.Network.Chains = append(cfg.Network.Chains, entry)
	save(v.t, v.path, cfg)
}

// takesOnlyTheNote demands that neither a restore nor `chains add` takes a chain until its note is back.
func (v *lone) takesOnlyTheNote(addAgain string) {
	must(v.t, os.RemoveAll(load(v.t, v.path).DataDir))
	v.says("has no note of its anchor", "restore %s --copy none", v.backup)
	v.start()
	outcome{exitFailed, "no running validator has a note"}.eventuallyOf(v.t, on(v.path)("%s", addAgain)...)
	v.refuses("knows of chain 903, which the backup lacks", confirmChains)
	must(v.t, os.Rename(v.backup+chainsNote, v.path+chainsNote))
	v.refuses("take the chain out of that file", "%s", addAgain)
	cfg := load(v.t, v.path)
	cfg.Network.Chains = cfg.Network.Chains[:len(cfg.Network.Chains)-1]
	save(v.t, v.path, cfg)
	v.says("The cluster follows chain 903", "%s", addAgain)
	v.says("The chains are confirmed", confirmChains)
}

// comesTo demands that a block comes to have a standing, and never has another meanwhile.
func (v *lone) comesTo(want, never outcome, c *chain, b *chaintest.Block) {
	v.t.Helper()
	why := on(v.path)("why %v %v", c.ID, b.Hash)
	eventually.Succeeds(v.t, func() error {
		if never.mismatch(v.t, why) == nil {
			v.t.Fatalf("WRONG: of %v it says %v", b, never)
		}
		return want.mismatch(v.t, why)
	})
}

var isFinalized, isInvalid = outcome{0, "is finalized"}, outcome{exitInvalid, "is invalid"}

// The operator writes an anchor from below a block that the old one had trusted.
func TestAnAnchorThatIsTooLowInTheFileUndoesNoFinalizedBlock(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	var low *chaintest.Block
	late, addAgain := v.loseAnchor(func(late *chain) {
		low = late.Head()
		v.consumeFromAStranger(late)
	})
	v.nameInFile(late, low)
	v.takesOnlyTheNote(addAgain)
	v.comesTo(isFinalized, isInvalid, late, late.Head())
}

// loseAnInvalidBlock is [lone.loseAnchor] for a chain that has posted and kept a block which Belay called invalid.
func (v *lone) loseAnInvalidBlock() (late *chain, forged *chaintest.Block, addAgain string) {
	_, addAgain = v.loseAnchor(func(c *chain) { late = c }, func() {
		forged = v.consumeFromAStranger(late)
		v.comesTo(isInvalid, isFinalized, late, forged)
		v.finalizeRounds(3, v.a, v.b)
		v.awaitFinal(v.a, v.b)
	})
	return late, forged, addAgain
}

// The operator writes an anchor from above a block that Belay had called invalid.
func TestAnAnchorThatIsTooHighInTheFileFinalizesNoInvalidBlock(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, forged, addAgain := v.loseAnInvalidBlock()
	v.nameInFile(late, forged)
	v.takesOnlyTheNote(addAgain)
	v.finalizeRounds(2, v.a, v.b, late)
	// The lost log may have known the stranger too, so the block waits.
	outcome{exitAttention, "Only if it never had, void the block"}.eventuallyOf(t, on(v.path)("status")...)
	v.says("", "void 903 %v --reason forged --yes", forged.Hash)
	v.comesTo(isInvalid, isFinalized, late, forged)
}

// The chain's node is just below a finalized block that is unsound, and settlement's is below its batch.
func TestALostChainIsRefusedThoughEveryNodeIsBehind(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	var low, beforeItsBatch *chaintest.Block
	late, addAgain := v.loseAnchor(func(late *chain) {
		low, _ = late.emit()
		v.settlement.post(low)
		beforeItsBatch = v.settlement.Head()
		v.consumeFromAStranger(late)
	}, func() { v.settlement.endpoint.Lag(beforeItsBatch) })
	late.endpoint.Lag(low)
	outcome{exitFailed, "no running validator has a note"}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
	v.says("The chains are confirmed", confirmChains)
	outcome{exitFailed, ""}.of(t, on(v.path)("%s", addAgain)...)
}

// No validator knows of the lost chain, and the operator does not miss it in the list.
func TestAConfirmationWithoutALostChainUndoesNoFinalizedBlock(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	var lost *chain
	var consumer *chaintest.Block
	_, addAgain := v.loseAnchor(func(late *chain) { lost = late }, func() {
		source, m := lost.emit()
		v.settlement.post(source)
		consumer = v.a.consume(m)
		v.settlement.post(consumer)
		v.finalizeRounds(3, v.a, v.b, lost)
		v.comesTo(isFinalized, isInvalid, v.a, consumer)
	})
	v.comesToSay("The chains are confirmed", confirmChains)
	v.finalizeRounds(2, v.a, v.b, lost)
	eventually.Succeeds(t, func() error {
		if isInvalid.mismatch(t, on(v.path)("why 901 %v", consumer.Hash)) == nil {
			t.Fatal("WRONG: a finalized block is invalid")
		}
		return outcome{exitAttention, "consumes from chain 903, which the cluster does not follow"}.mismatch(t, on(v.path)("status"))
	})
	v.refuses("the restore may have lost it", "%s", addAgain)

	// The operator does as the status says.
	v.recoverWithTheNote(addAgain)
	v.comesTo(isFinalized, isInvalid, v.a, consumer)
}

// recoverWithTheNote brings a lost chain back after the confirmation.
func (v *lone) recoverWithTheNote(addAgain string) {
	must(v.t, v.process.Process.Signal(os.Interrupt))
	v.process.wait()
	must(v.t, os.Rename(v.backup+chainsNote, v.path+chainsNote))
	v.says("adding a chain that this voter knows of", "recover --confirm %s", load(v.t, v.path).Cluster)
	v.start()
	v.comesToSay("The cluster follows chain 903", "%s", addAgain)
	v.says("The chains are confirmed", confirmChains)
}

// finalizePastTheRestoreUntil has the chains finalize blocks of the present time, until adding one has some outcome.
func (v *lone) finalizePastTheRestoreUntil(want outcome, late *chain, add string) {
	v.t.Helper()
	eventually.Succeeds(v.t, func() error {
		time.Sleep(time.Second)
		for _, c := range []*chain{v.a, v.b, late} {
			v.settlement.post(c.Move(c.Head().ChildAt(max(c.Head().Time, uint64(time.Now().Unix())))))
		}
		v.settlement.finalize()
		return want.mismatch(v.t, on(v.path)("%s", add))
	})
}

func TestARestoredClusterTakesANewChainAndRefutesAStrangersMessageOnceItHasMovedOn(t *testing.T) {
	t.Parallel()
	v, late := newLone(t), newChain(t, 903)
	v.finalizeRounds(2, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)
	v.says("The backup is in", "backup %s", v.backup)
	v.restore()
	v.says("The chains are confirmed", confirmChains)
	add := "chains add --block-time 903=0 " + late.endpoint.URL
	v.refuses("the restore may have lost it", "%s", add)
	v.finalizePastTheRestoreUntil(outcome{0, "The cluster follows chain"}, late, add)
	v.comesTo(isInvalid, isFinalized, v.a, v.consumeFromAStranger(v.a))
}

// Nothing had consumed from the lost chain, which stays on its invalid block. The operator later adds it as a new one.
func TestALostChainThatIsAddedAsANewOneHasNoInvalidBlockFinalized(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, forged, add := v.loseAnInvalidBlock()
	v.says("The chains are confirmed", confirmChains)
	v.finalizePastTheRestoreUntil(outcome{exitFailed, fmt.Sprintf("its block %d consumed a message", forged.Number)}, late, add)
	outcome{exitFailed, ""}.of(t, on(v.path)("why 903 %v", forged.Hash)...)

	// The operator does as the refusal says.
	v.recoverWithTheNote(add)
	v.finalizeRounds(2, v.a, v.b, late)
	outcome{exitAttention, "Only if it never had, void the block"}.eventuallyOf(t, on(v.path)("status")...)
	v.says("", "void 903 %v --reason forged --yes", forged.Hash)
	v.comesTo(isInvalid, isFinalized, late, forged)
}
