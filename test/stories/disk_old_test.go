package stories

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// The readers had applied what the voter's disk has lost, and exit for that. The voter must not take their word that it has diverged.
func TestDisk_AVoterOnAnOldDiskIsNotOutvotedByReadersOfTheLogThatWasLost(t *testing.T) {
	n := newNetwork(t)
	voter := n.found(1)[0].start()
	a1 := n.A.Add(hello)
	voter.says(a1.Message(0), "valid cross-unsafe")
	var readers []*node
	for k := range 6 { // It takes two that are still there when the voter first looks.
		readers = append(readers, n.configure(fmt.Sprint("reader-", k)).start())
	}
	voter.kill()
	putBack := keepDisks(t, voter)
	voter.start()
	for k := range 50 {
		voter.resume(voter.halt(fmt.Sprint("drill ", k)))
	}
	for _, r := range readers {
		r.says(a1.Message(0), "valid cross-unsafe")
	}
	voter.kill()
	putBack()
	voter.launch()
	for _, r := range readers {
		r.exitCode()
		r.launch()
	}
	if strings.Contains(voter.said.String(), "has diverged") {
		t.Fatal("the voter will answer nothing until it is restarted")
	}
	voter.says(a1.Message(0), "valid cross-unsafe")
}

func TestDisk_AVoterThatCaughtUpFromAnOldDiskRecoversItsNotices(t *testing.T) {
	n, voters := threeVoters(t)
	v, old := voters[2], voters[2].config.DataDir+".old"
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()
	must(t, os.CopyFS(old, os.DirFS(v.config.DataDir)))
	v.start()
	n.A.Move(a1.Parent.Child(hello))
	v.shows("invalid", b1)
	v.kill()
	must(t, os.RemoveAll(v.config.DataDir))
	must(t, os.Rename(old, v.config.DataDir))
	v.start().shows("invalid", b1)

	killAll(voters...)
	if said, err := v.recoverAlone(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	v.start().shows("invalid", b1) // Nothing is judged yet. Later the takeover's block could let the rollback be found again.
	must(t, v.vouch(votersStopped))
	waitFor(t, "B1 to be judged", func() bool { return v.standing(b1) == "invalid" || v.standing(b1) == "cross-unsafe" })
	if got := v.standing(b1); got != "invalid" {
		t.Errorf("%v is %s", b1, got)
	}
}

// A lone validator's folder is not mounted at one start.
func TestDisk_ALoneValidatorThatHasRunFoundsNoClusterWhenItsFolderIsMissing(t *testing.T) {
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

// readerAheadOfTheDisks leaves the voters stopped, on disks from before some drills that a running reader has applied.
func readerAheadOfTheDisks(t *testing.T, drills int) (voters []*node, reader *node, a1 *block) {
	n, voters := threeVoters(t)
	a1 = n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	voters[0].shows("finalized", a1)
	killAll(voters...)
	putBack := keepDisks(t, voters...)
	start(voters...)
	reader = n.configure("reader").start()
	var drilling sync.WaitGroup
	for k := range 10 {
		drilling.Go(func() {
			for range drills / 10 {
				voters[0].resume(voters[0].halt(fmt.Sprint("drill ", k)))
			}
		})
	}
	drilling.Wait()
	reader.says(a1.Message(0), "valid finalized")
	killAll(voters...)
	putBack()
	return voters, reader, a1
}

// The drills are lost, as they may be. But the reader tells the voters an index that their log does not have.
func TestDisk_VotersThatAllReturnOnOldDisksAnswerThoughAReaderIsAhead(t *testing.T) {
	voters, _, a1 := readerAheadOfTheDisks(t, 50)
	for _, v := range voters {
		v.launch()
	}
	voters[0].says(a1.Message(0), "valid finalized")
}

// The halt is on every voter's disk, but its index is below the one that the reader had reached before.
func TestDisk_AReaderThatIsAheadOfANewLogSaysValidToNothingAfterAHalt(t *testing.T) {
	// It is so far ahead that it has no fingerprint to compare with the voters', which might give it away.
	voters, reader, a1 := readerAheadOfTheDisks(t, 2100)
	reader.pause()
	for _, v := range voters {
		v.config.Tuning.ElectionTimeout = 4 * time.Second
	}
	start(voters...)
	voters[0].halt("the real one")
	// With no leader the reader cannot rejoin, and find out in that way. Two voters are enough for its questions.
	about, err := voters[0].client.Node(t.Context())
	must(t, err)
	voters[slices.IndexFunc(voters, func(v *node) bool { return v.config.Name == about.Leader })].pause()
	answers := make(chan string, 16)
	reader.wakeInto(func() {
		for range cap(answers) {
			go func() { answers <- reader.ask(checkOf(a1.Message(0), api.CrossUnsafe)) }()
		}
	})
	for range cap(answers) {
		if got := <-answers; !strings.HasPrefix(got, "retry") {
			t.Fatalf("the reader says %s, after a halt was acknowledged", got)
		}
	}
}

// Only one disk is old, every file lists all three voters, and the two that hold the halt are only paused.
func TestDisk_TheFirstVoterOnADiskFromBeforeTheOthersWereAddedKeepsAHalt(t *testing.T) {
	n := newNetwork(t)
	first := n.found(1)[0].start()
	a1 := n.A.Add(hello)
	first.shows("cross-unsafe", a1)
	first.kill()
	putBack := keepDisks(t, first)
	first.start()

	all, listed := []*node{first}, slices.Clone(n.voters)
	for _, name := range []string{"validator-1", "validator-2"} {
		v := n.configure(name).start()
		waitFor(t, name+" to vote", func() bool {
			return first.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: name}) == nil
		})
		all, listed = append(all, v), append(listed, config.Voter{Name: name, Peer: v.config.Listen.Peer})
	}
	for _, v := range all {
		v.config.Voters = listed
		v.writeConfig()
	}
	first.halt("held by all three")
	first.kill()
	putBack()
	all[1].pause()
	all[2].pause()
	first.launch()
	waitFor(t, "the first voter to wait for the others", func() bool {
		if got := first.ask(checkOf(a1.Message(0), api.CrossUnsafe)); strings.HasPrefix(got, "valid") {
			t.Fatalf("it says %s, after a halt was acknowledged", got)
		}
		return strings.Contains(first.said.String(), "a report from validator-1, validator-2, listed under")
	})
	all[1].wake()
	all[2].wake()
	first.says(a1.Message(0), "retry halted")
}
