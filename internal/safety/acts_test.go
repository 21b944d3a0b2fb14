package safety_test

import (
	"errors"
	"math"
	"strconv"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// called returns a record as a validator reads it from the log, with the call that asked for it.
func called(t *testing.T, record safety.Record, credential string) safety.Record {
	read, err := safety.Decode(safety.Encode(&safety.Dated{Record: record, Call: &safety.Call{Credential: credential}}))
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func TestAnActIsEnteredExactlyIfItsRecordIsTaken(t *testing.T) {
	halt := called(t, &safety.Halt{Key: "theft"}, "on-call")
	state := mustApply(t, foundedWith(t, 1), halt)
	for _, refused := range []safety.Record{halt, called(t, &safety.Resume{Halt: 77}, "ada")} {
		state, _ = state.Apply(refused)
	}
	acts := viaCheckpoint(t, state).Acts(math.MaxUint64, 10)
	if len(acts) != 1 || acts[0].Credential != "on-call" || acts[0].Halt != state.Halts()[0].Number {
		t.Errorf("got %+v", acts)
	}
	if !safety.IsUrgent(safety.Encode(halt)) {
		t.Error("a halt with its call is not urgent")
	}
}

func TestAReaderCanEnterNoAct(t *testing.T) {
	for _, record := range []safety.Record{&safety.NoteCall{}, called(t, &safety.Seal{}, "ada")} {
		if safety.Observes(safety.Encode(record)) {
			t.Errorf("a reader may append %+v", record)
		}
	}
}

func TestALateCopyOfANoteLeavesItsActFinished(t *testing.T) {
	call := safety.Call{Method: "admin_addVoter"}
	begun := &safety.NoteCall{Call: call, Unfinished: true}
	state := mustApply(t, mustApply(t, foundedWith(t, 1), begun), &safety.NoteCall{Call: call})
	state, err := state.Apply(begun)
	if acts := state.Acts(math.MaxUint64, 10); !errors.Is(err, safety.ErrNoNews) || len(acts) != 1 || acts[0].Unfinished {
		t.Errorf("got %+v, %v", acts, err)
	}
}

func TestTheOldestActsMakeRoomAndNoNumberIsUsedAgainAfterARestore(t *testing.T) {
	state := foundedWith(t, 1)
	for i := range safety.KeptActs + 2 {
		state = mustApply(t, state, &safety.NoteCall{Call: safety.Call{Detail: strconv.Itoa(i)}})
	}
	if oldest := state.Acts(5, 10); len(oldest) != 2 || oldest[0].Number != 4 || oldest[1].Number != 3 {
		t.Errorf("the acts below 5 are %+v", oldest)
	}
	restored, err := mustApply(t, state, &safety.Restored{NoticeBase: 9000}).WithAct(safety.Call{Method: "restore"})
	if err != nil || restored.LatestAct() != 9000 {
		t.Errorf("the restore is act %d: %v", restored.LatestAct(), err)
	}
}
