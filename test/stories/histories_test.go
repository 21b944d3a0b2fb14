package stories

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/validator"
)

// lostNotice gives a validator whose only disk has gone back to before notice 1.
func lostNotice(t *testing.T, keep func(*testing.T, ...*node) func(), options ...func(*node)) (v *node, lost api.Notice) {
	n, v := alone(t, options...)
	v.status()
	v.kill()
	putBack := keep(t, v)
	v.start()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", c1)
	replace(c1)
	v.told("rollback C1: C0")
	notices, err := v.client.Notices(t.Context(), 0)
	must(t, err)
	if v.config.Archive != nil {
		time.Sleep(copyTime)
	}
	v.kill()
	putBack()
	return v.start(), notices[0]
}

func TestACursorThatIsAheadAfterEveryDiskWentBackGetsAnError(t *testing.T) {
	v, lost := lostNotice(t, keepDisks)
	v.wantNoGap(uint64(lost.Number), 1)
}

// The subscriber was away until the new history had a notice too.
func TestABareCursorThatTheNewHistoryHasReachedGetsNoGap(t *testing.T) {
	v, lost := lostNotice(t, keepFolders)
	v.wantNoGap(uint64(lost.Number), v.cascadeOnB())
}

// Only the archive knows that there was a notice.
func TestABareCursorGetsNoGapThoughTheWholeMachineWentBack(t *testing.T) {
	v, lost := lostNotice(t, keepDisks, withStore)
	v.wantNoGap(uint64(lost.Number), v.cascadeOnB())
}

// With no archive, all is as it was before an ordinary restart. What is reported from then on is covered in full.
func TestAMachineThatWentBackWithNoArchiveKeepsItsLaterNoticesWithNoGap(t *testing.T) {
	v, _ := lostNotice(t, keepDisks)
	v.cascadeOnB()
	v.kill()
	v.start().cascadeOnB()
	v.told("rollback A1: A0 B0", "rollback A2: A1' B1'")
	v.readOn(0, 2)
}

// The folders go back to the middle of one history, and twice. Only one voter remembers, and each takes its turn.
func TestOneVotersCountShowsThatNoticesWereLost(t *testing.T) {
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
		}
		start(voters...)
		v.S.Add()
		next := v.cascadeOnB()
		for _, cursor := range append(lost, kept) {
			_, err := v.client.Notices(t.Context(), cursor)
			wantCode(t, err, api.CodeCursorTooOld)
		}
		if notices, err := v.client.Notices(t.Context(), 0); len(notices) != 1 || uint64(notices[0].Number) != kept {
			t.Fatalf("the disks hold notice %d, and the cursor 0 gives %v and %v", kept, notices, err)
		}
		lost = append(lost, next)
	}
}

func (v *node) waitForNotice(number uint64) {
	waitFor(v.t, v.config.Name+" to have the notice", func() bool { return uint64(v.status().Notice) >= number })
}

// A lone validator's folder is not mounted at one start.
func TestALoneValidatorThatHasRunFoundsNoClusterWhenItsFolderIsMissing(t *testing.T) {
	_, v := alone(t)
	halt := v.halt("an incident")
	v.kill()
	mounted := v.config.DataDir + ".elsewhere"
	must(t, os.Rename(v.config.DataDir, mounted))
	v.launch()
	waitFor(t, "it to be refused, or to found a cluster", func() bool {
		return strings.Contains(v.said.String(), "may have run before") || strings.Count(v.said.String(), "founding a cluster") > 1
	})
	if _, err := os.Stat(v.config.DataDir); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("it has begun a new folder (%v)", err)
	}
	<-v.exited
	must(t, os.Rename(mounted, v.config.DataDir))
	v.start().resume(halt)
}

// Its folder is lost, and the operator founds it again.
func TestALoneValidatorWithAnEmptyDiskUsesNoNumberAgain(t *testing.T) {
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
func TestAClusterThatIsFoundedAgainUsesNoNumberAgain(t *testing.T) {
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
func TestRestartsThatLoseNothingLeaveNoGap(t *testing.T) {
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

func TestAStaleListOfVotersIsNamedAndAnEditNeedsNoRestart(t *testing.T) {
	n, voters := threeVoters(t)
	a1, left := n.A.Add(hello), voters[:2]
	voters[2].kill()
	waitFor(t, "the removal", func() bool {
		_ = voters[0].admin.Call(t.Context(), nil, "admin_removeMember", "validator-2")
		return slices.ContainsFunc(voters[0].status().Diagnosis, func(trouble api.Trouble) bool {
			return trouble.Kind == api.TroubleListedInVain && strings.Contains(trouble.Advice, "validator-2 out of `voters`")
		})
	})

	killAll(left...)
	for _, v := range left {
		v.launch()
	}
	left[0].logs("take it out of that list")
	for _, v := range left {
		v.config.Voters = n.voters[:2]
		v.writeConfig()
	}
	left[0].says(a1.Message(0), "valid cross-unsafe")
}

// readOn demands the notices after a cursor up to a number, in order, and returns that number.
func (v *node) readOn(cursor, last uint64) uint64 {
	v.t.Helper()
	for cursor < last {
		notices, err := v.client.Notices(v.t.Context(), cursor)
		if len(notices) == 0 {
			v.t.Fatalf("the cursor %d gives no notice, and %v", cursor, err)
		}
		for _, notice := range notices {
			if cursor++; uint64(notice.Number) != cursor || cursor > last {
				v.t.Fatalf("notice %d comes after %d, and the last was %d", notice.Number, cursor-1, last)
			}
		}
	}
	return cursor
}
