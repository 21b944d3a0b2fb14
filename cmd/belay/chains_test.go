package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// lone is a validator on its own, which a test backs up and restores.
type lone struct {
	network
	t            *testing.T
	path, backup string
	process      *process
}

func newLone(t *testing.T) *lone {
	v := &lone{network: newNetwork(t), t: t, backup: filepath.Join(t.TempDir(), "backup")}
	v.path = v.shortFile(t)
	v.start()
	return v
}

func (v *lone) start() {
	v.process = v.serve(v.t, on(v.path)("serve")...)
	v.comesToSay("validator-0 leader", "members")
}

func (v *lone) says(text, format string, args ...any) {
	v.t.Helper()
	outcome{0, text}.of(v.t, on(v.path)(format, args...)...)
}

func (v *lone) comesToSay(text, format string, args ...any) {
	v.t.Helper()
	outcome{0, text}.eventuallyOf(v.t, on(v.path)(format, args...)...)
}

func (v *lone) refuses(text, format string, args ...any) {
	v.t.Helper()
	outcome{exitFailed, text}.of(v.t, on(v.path)(format, args...)...)
}

func (v *lone) restore() {
	must(v.t, v.process.Process.Signal(os.Interrupt))
	v.process.wait()
	must(v.t, os.RemoveAll(load(v.t, v.path).DataDir))
	v.says("comes up HALTED", "restore %s --copy none", v.backup)
	v.start()
	v.comesToSay("restored from a backup", "halts")
}

// finalizeRounds has each of some chains build blocks, and finalizes them.
func (v *lone) finalizeRounds(count int, chains ...*chain) {
	for range count {
		for _, c := range chains {
			v.settlement.post(c.Add())
		}
	}
	v.settlement.finalize()
}

// awaitFinal waits until the heads of some chains are finalized.
func (v *lone) awaitFinal(chains ...*chain) {
	v.t.Helper()
	for _, c := range chains {
		v.comesToSay("is finalized", "why %v %v", c.ID, c.Head().Hash)
	}
}

// Before it joined, the chain consumed from one that Belay does not follow. Its anchor was above that, and one chosen by the backup would be below.
func TestAChainThatIsAddedAgainAfterARestoreKeepsItsAnchor(t *testing.T) {
	t.Parallel()
	v, late := newLone(t), newChain(t, 903)
	v.finalizeRounds(2, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)
	v.says("The backup is in", "backup %s", v.backup)
	_, foreign := newChain(t, 77).emit()
	v.settlement.post(late.consume(foreign))
	v.finalizeRounds(3, v.a, v.b, late)
	v.awaitFinal(v.a, v.b)

	unnamed, err := os.ReadFile(v.path)
	must(t, err)
	add := "chains add --block-time 903=0 " + late.endpoint.URL
	v.says("The cluster follows chain 903", "%s", add)
	source, m := late.emit()
	v.settlement.post(source)
	v.settlement.post(v.b.consume(m))
	v.settlement.finalize()
	v.awaitFinal(late, v.b)

	// No file names the chain, as when it was added at another voter. At first this one has no note of it either.
	must(t, os.WriteFile(v.path, unnamed, 0o600))
	note := v.path + ".memory.chains"
	noted, _ := os.ReadFile(note)
	must(t, os.RemoveAll(note))
	v.restore()
	v.refuses("no running validator has a note", "%s", add)

	must(t, os.WriteFile(note, noted, 0o600))
	v.refuses("knows of chain 903, which the backup lacks", "chains confirm --voters-stopped --yes")
	v.refuses("take just that chain out", "chains confirm --voters-stopped --yes") // To delete the note would give up any other that it lists.
	v.says("The cluster follows chain 903", "%s", add)
	v.says("The chains are confirmed", "chains confirm --voters-stopped --yes")
	v.awaitFinal(late, v.b)
}

func TestARestoreDoesNotUpholdAnAbandonThatHasEnded(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	v.comesToSay("is abandoned", "chains abandon 901 --force --reason unreadable --yes")
	v.says("The backup is in", "backup %s", v.backup)
	v.says("is readmitted", "chains readmit 901 --yes")
	_, m := v.a.emit()
	consumer := v.b.consume(m)
	v.a.KeepFilling(t)
	v.b.KeepFilling(t)
	v.comesToSay("is cross-unsafe", "why 902 %v", consumer.Hash)

	v.restore()
	v.refuses("chain 901 is abandoned in the backup", "chains confirm --voters-stopped --yes")
	v.refuses("chain 902 is not abandoned", "chains confirm --voters-stopped --still-abandoned 902 --yes")
	v.says("is readmitted", "chains readmit 901 --yes")
	v.says("The chains are confirmed", "chains confirm --voters-stopped --yes")
	v.comesToSay("is cross-unsafe", "why 902 %v", consumer.Hash)

	v.restore()
	v.says("The chains are confirmed", "chains confirm --voters-stopped --still-abandoned 901 --yes")
	v.refuses("already abandoned", "chains abandon 901 --force --reason unreadable --yes")
}

func TestAChainIsNotAddedOnARetiredChainsLostLog(t *testing.T) {
	t.Parallel()
	v, unsound, sound := newLone(t), newChain(t, 903), newChain(t, 904)
	final, kept := v.a.emit()
	v.settlement.post(final)
	v.finalizeRounds(1, v.b, unsound, sound)
	v.awaitFinal(v.a, v.b)
	_, lost := v.a.emit()
	v.settlement.post(unsound.consume(lost))
	v.settlement.post(sound.consume(kept))
	v.says("is retired", "chains retire 901 --force --reason closed --yes")
	v.finalizeRounds(6, v.b, unsound, sound)
	v.awaitFinal(v.b)
	v.says("The cluster follows chain 904", "chains add --block-time 904=0 %s", sound.endpoint.URL)

	// Its history takes the validator more than one call to read.
	unsound.endpoint.Tamper(chaintest.Calls("Receipts"), func(reply string) string { time.Sleep(500 * time.Millisecond); return reply })
	v.refuses("its block 2 consumes from block 2 of chain 901, which is retired", "chains add --block-time 903=0 %s", unsound.endpoint.URL)
}

// The new chain consumed from a block of B, which had consumed the retired chain's lost log.
func TestAChainIsNotAddedOnABlockThatFellWithARetiredChain(t *testing.T) {
	t.Parallel()
	v, unsound, sound := newLone(t), newChain(t, 903), newChain(t, 904)
	v.finalizeRounds(1, v.a, v.b, unsound, sound)
	v.awaitFinal(v.a, v.b)
	_, lost := v.a.emit()
	between := v.b.consume(lost)
	v.comesToSay("is cross-unsafe", "why 902 %v", between.Hash)
	v.settlement.post(unsound.consume(between.Message(0)))
	v.says("is retired", "chains retire 901 --force --reason closed --yes")
	v.b.Move(between.Parent)
	rebuilt, kept := v.b.emit()
	v.settlement.post(rebuilt)
	v.settlement.post(sound.consume(kept))
	v.finalizeRounds(4, v.b, unsound, sound)
	v.awaitFinal(v.b)

	v.refuses("its block 2 consumes a log that finalized block 2 of chain 902 lacks", "chains add --block-time 903=0 %s", unsound.endpoint.URL)
	v.says("The cluster follows chain 904", "chains add --block-time 904=0 %s", sound.endpoint.URL)
}
