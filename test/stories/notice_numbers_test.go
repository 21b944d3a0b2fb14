package stories

import (
	"os"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/validator"
)

// With no archive, all is as it was before an ordinary restart. What is reported from then on is covered in full.
func TestNotice_AMachineThatWentBackWithNoArchiveKeepsItsLaterNoticesWithNoGap(t *testing.T) {
	v, _ := lostNotice(t, keepDisks)
	v.start().cascadeOnB()
	v.kill()
	v.start().cascadeOnB()
	v.told("rollback A1: A0 B0", "rollback A2: A1' B1'")
	v.readOn(0, 2)
}

// The folders go back to the middle of one history, and twice. Only one voter remembers, and each takes its turn.
func TestNotice_OneVotersCountShowsThatNoticesWereLost(t *testing.T) {
	_, voters := threeVoters(t)
	kept := voters[0].cascadeOnB()
	for _, v := range voters {
		v.waitForNotice(kept)
	}
	for _, v := range voters {
		v.pause()
	}
	putBack := []func(){keepFolders(t, voters...), keepFolders(t, voters...)}
	for _, v := range voters {
		v.wake()
	}
	lost := []uint64{voters[0].cascadeOnB()}
	for round, v := range voters[1:] {
		v.waitForNotice(lost[round])
		counts, err := os.ReadFile(v.configPath + ".memory.counts")
		must(t, err)
		killAll(voters...)
		putBack[round]()
		for _, other := range voters {
			must(t, os.WriteFile(other.configPath+".memory.counts", map[*node][]byte{v: counts}[other], 0o600))
			if remembersTheRecovery := other == v && round > 0; !remembersTheRecovery {
				other.hideItsReturn()
			}
		}
		recoverAsAsked(voters...)
		v.S.Add()
		next := v.cascadeOnB()
		for _, cursor := range append(lost, kept) {
			_, err := v.client.Notices(t.Context(), cursor)
			wantCode(t, err, api.CodeCursorTooOld)
		}
		if notices, err := v.client.FormerNotices(t.Context(), 0); len(notices) != 1 || uint64(notices[0].Number) != kept {
			t.Fatalf("the disks hold notice %d, and the cursor 0 gives %v and %v", kept, notices, err)
		}
		lost = append(lost, next)
	}
}

func (v *node) waitForNotice(number uint64) {
	waitFor(v.t, v.config.Name+" to have the notice", func() bool { return uint64(v.status().Notice) >= number })
}

// Its folder is lost, and the operator founds it again.
func TestNotice_ALoneValidatorWithAnEmptyDiskUsesNoNumberAgain(t *testing.T) {
	_, v := alone(t)
	saved := v.halt("a drill")
	v.resume(saved)
	cursor := v.cascadeOnB()
	v.kill()
	must(t, os.RemoveAll(v.config.DataDir))
	cfg, err := config.Load(v.configPath)
	must(t, err)
	must(t, validator.Found(cfg))
	v.start().wantNoGap(cursor, v.cascadeOnB())
	v.halt("an incident")
	wantCode(t, v.admin.Resume(t.Context(), saved), api.CodeRefused)
}

// Every data folder is lost, and there is no backup. The operator founds the cluster again, as the voters say.
func TestNotice_AClusterThatIsFoundedAgainUsesNoNumberAgain(t *testing.T) {
	_, voters := threeVoters(t)
	v := voters[0]
	saved := v.halt("a drill")
	v.resume(saved)
	cursor := v.cascadeOnB()
	killAll(voters...)
	for _, v := range voters {
		must(t, os.RemoveAll(v.config.DataDir))
		cfg, err := config.Load(v.configPath)
		must(t, err)
		must(t, validator.Found(cfg))
	}
	start(voters...)
	v.wantNoGap(cursor, v.cascadeOnB())
	v.halt("an incident")
	wantCode(t, v.admin.Resume(t.Context(), saved), api.CodeRefused)
}

// Only the loss of notices makes their numbers leap, and only a stop of every voter makes a halt's.
func TestNotice_RestartsThatLoseNothingLeaveNoGap(t *testing.T) {
	_, voters := threeVoters(t)
	v := voters[0]
	halt := v.halt("a drill")
	v.resume(halt)
	v.kill()
	next := v.start().halt("another")
	if next.Halt != halt.Halt+1 {
		t.Fatalf("halt %d follows %d, though only one voter has stopped", next.Halt, halt.Halt)
	}
	v.resume(next)
	first := v.cascadeOnB()
	killAll(voters...)
	start(voters...)
	if next := v.cascadeOnB(); next != first+1 {
		t.Fatalf("notice %d follows %d", next, first)
	}
	v.readOn(0, first+1)
}
