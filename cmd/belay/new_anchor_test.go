package main

import (
	"os"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// loseAnchor adds a chain after the backup, above some history. It then restores, with no record of that anchor.
func (v *lone) loseAnchor(history func(late *chain)) (late *chain, addAgain string) {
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
	v.restoreWithout(v.path + ".memory.chains")
	return late, add + " --new-anchor"
}

func TestANewAnchorIsRefusedBelowABlockThatWouldFall(t *testing.T) {
	t.Parallel()
	for reason, history := range map[string]func(*lone, *chain){
		"unknown-chain": func(v *lone, late *chain) {
			_, foreign := newChain(v.t, 77).emit()
			v.settlement.post(late.consume(foreign))
		},
		"no-such-log": func(v *lone, late *chain) {
			dropped, m := v.a.emit()
			v.settlement.post(v.a.Move(dropped.Parent.Child()))
			v.settlement.post(late.consume(m))
		},
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			v := newLone(t)
			_, addAgain := v.loseAnchor(func(late *chain) { history(v, late) })
			outcome{exitFailed, "would be invalid (" + reason}.eventuallyOf(t, on(v.path)("%s", addAgain)...)
		})
	}
}

func TestANewAnchorBelowSoundHistoryKeepsItFinalized(t *testing.T) {
	t.Parallel()
	v := newLone(t)
	late, addAgain := v.loseAnchor(func(late *chain) {
		for _, source := range []*chain{v.a, late} {
			b, m := source.emit()
			v.settlement.post(b)
			v.settlement.post(late.consume(m))
		}
	})
	// Its history takes the validator more than one call to read.
	late.endpoint.Tamper(chaintest.Calls("Receipts"), func(reply string) string {
		time.Sleep(800 * time.Millisecond)
		return reply
	})
	v.comesToSay("The cluster follows chain 903", "%s", addAgain)
	v.says("The chains are confirmed", "chains confirm --voters-stopped --yes")
	v.awaitFinal(late)
}
