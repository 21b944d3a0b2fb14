package safety_test

import (
	"testing"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// caughtUp reads settlement to its head, which has no batch.
func caughtUp(t *testing.T, state *safety.State) *safety.State {
	whole := nextSettlementBlock(state)
	whole.Whole = true
	return mustApply(t, state, whole)
}

func TestTheChainsThatARestoreMayHaveLostOutlastACheckpointAndALaterRestore(t *testing.T) {
	state, lost, other := foundedWith(t, 1), idOf(1), idOf(2)
	for k, lacked := range [][]message.ChainID{{lost}, nil} {
		state = restoredAt(t, state, operatorKey(1), 0, 5000*uint64(k+1))
		confirmation := state.Confirmation()
		confirmation.Lacked = lacked
		state = viaCheckpoint(t, mustApply(t, state, confirmation))
		if !state.MayHaveLost(lost) || state.MayHaveLost(other) {
			t.Errorf("after restore %d, it is not just one chain that may be lost", k+1)
		}
	}
	state = mustApply(t, state, &safety.Restored{NoticeBase: 20_000, HaltNumber: 20_000, Provisional: true})
	if !viaCheckpoint(t, mustApply(t, state, state.Confirmation())).MayHaveLost(other) {
		t.Error("after a restore without the archive's latest copy, a chain is known to be new")
	}
}

func TestTheTimeOfAConfirmationOutlastsACheckpointAndALaterRestore(t *testing.T) {
	state := foundedWith(t, 1)
	if _, behind := state.ChainBehindRestore(); behind || state.MayHaveHadOtherChains(0, 1, 0) {
		t.Fatal("a cluster that was never restored may have lost a chain")
	}
	for k, clock := range []uint64{1000, 500} { // The second restore's clock is behind.
		state = restoredAt(t, state, operatorKey(1), 0, 5000*uint64(k+1))
		confirmation := state.Confirmation()
		confirmation.LostUntil = clock
		state = viaCheckpoint(t, mustApply(t, state, confirmation))
		state = caughtUp(t, state)
		if !state.MayHaveHadOtherChains(0, 1, 1000) || state.MayHaveHadOtherChains(0, 1, 1001) {
			t.Errorf("after restore %d, the confirmation's time is not 1000", k+1)
		}
		if _, behind := state.ChainBehindRestore(); !behind {
			t.Errorf("after restore %d, a chain that has finalized nothing is not behind", k+1)
		}
	}
}
