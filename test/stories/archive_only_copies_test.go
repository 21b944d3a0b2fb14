package stories

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/s3test"
)

// The disk is far smaller than the window, as it is meant to be with an archive. A dies with its last 44 final blocks in a segment that is not full.
func TestArchive_ADeadChainsLastFinalLogsOutlastTheDisksBudget(t *testing.T) {
	for name, budgetMB := range map[string]int64{"room to spare": 100, "full": 1} {
		t.Run(name, func(t *testing.T) {
			n, store := newNetwork(heavy(t)), s3test.Start(t)
			v := n.configure("validator-0")
			v.config.Archive, v.config.Tuning.IndexBudgetMB = &store.Archive, budgetMB
			v.start().status()
			a := n.finalize(299, hello)
			v.shows("finalized", a[298])
			waitFor(t, "the object", func() bool { return len(store.Objects()) == 1 })
			v.says(a[290].Message(0), "valid finalized")
			v.endpoints[n.A].Hold(chaintest.Everything)
			waitFor(t, "the chain to be retired", func() bool {
				_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
				return err == nil
			})

			// C goes on, and fills the disk. The restart stands for the minutes in which it would fill the memory.
			n.C.Move(n.C.Head().ChildAt(a[298].Time))
			for range 300 {
				n.C.Add(slices.Repeat([]chaintest.Log{hello}, 400)...)
			}
			v.shows("cross-unsafe", n.C.Head())
			v.stop()
			v.start().says(a[100].Message(0), "valid finalized")
			b1 := n.B.Add(consume(a[290].Message(0)))
			v.shows("cross-unsafe", b1)
			v.says(a[290].Message(0), "valid finalized")
		})
	}
}

// A's nodes are gone, and nobody has abandoned it. Each disk is replaced in turn, and then a voter is, whose successor's disk alone is kept.
func TestArchive_NewDisksAndNewVotersCopyTheLogsOfAChainThatIsDeadAndNotAbandoned(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	past := voters[0].finalizesInLots(3000)
	for _, v := range voters {
		v.shows("finalized", past[len(past)-1])
		v.hasFilled()
	}
	for _, v := range voters {
		v.endpoints[n.A].Hold(chaintest.Everything)
	}
	for _, v := range voters {
		v.stop()
		must(t, os.RemoveAll(v.config.DataDir))
		v.start()
	}

	next := n.configure("validator-3")
	next.endpoints[n.A].Hold(chaintest.Everything)
	next.launch()
	waitFor(t, "the replacement", func() bool {
		return voters[0].admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name, Replaces: voters[2].config.Name}) == nil
	})
	for _, v := range voters {
		v.stop()
		must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	}
	start(voters...)
	next.says(past[0].Message(0), "valid finalized")
}

// A dead chain's logs outlast all that is done to the disks one at a time.

func (v *node) retires(c *chain) {
	v.t.Helper()
	waitFor(v.t, "the chain to be retired", func() bool {
		_, err := v.admin.AbandonChain(v.t.Context(), api.AbandonRequest{ChainID: c.ID, Reason: "for good", Retire: true})
		return err == nil
	})
}

// A dies while settlement's finality stalls. The voter's disk is replaced as soon as a new reader is ready.
func TestArchive_ANewDiskCopiesADeadChainsLogsThatAreNotYetFinal(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	a := grow(n.A, 400)
	posting := n.S.Add(post(a...))
	v.shows("cross-safe", a[399])
	reader := n.configure("reader")
	refusesAll(v.endpoints[n.A])
	refusesAll(reader.endpoints[n.A])
	reader.start()
	v.stop()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	v.start()
	n.S.Finalize(posting)
	for k := 0; k < len(a); k += 10 {
		reader.says(a[k].Message(0), "valid finalized")
	}
}

// A's only node has lost its disk. It answers for as long as it takes C to fill the validator's, and then dies.
func TestArchive_AChainsLastFinalLogsOutlastTheDisksBudgetThoughItsNodeAnswers(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.config.Tuning.IndexBudgetMB = 1
	v.start().status()
	a := n.finalize(20, hello)
	v.shows("finalized", a[19])
	v.endpoints[n.A].Lag(a[0].Parent)
	v.hears(n.A)

	n.C.Move(n.C.Head().ChildAt(a[19].Time))
	for range 90 {
		n.C.Add(slices.Repeat([]chaintest.Log{hello}, 800)...)
	}
	v.shows("cross-unsafe", n.C.Head())
	v.stop()
	refusesAll(v.endpoints[n.A])
	v.start().retires(n.A)
	v.shows("cross-unsafe", n.B.Move(n.B.Head().ChildAt(a[19].Time, consume(a[10].Message(0)))))
}

// A is retired, and its logs are more than the budget. Then C dies too, and the validator restarts.
func TestArchive_AChainsLogsAreKeptThoughADeadChainsFillTheDisksBudget(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.start().status()
	var a []*block
	for range 90 {
		a = append(a, n.A.Add(slices.Repeat([]chaintest.Log{hello}, 800)...))
	}
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[89])
	refusesAll(v.endpoints[n.A])
	v.retires(n.A)
	v.stop()
	v.config.Tuning.IndexBudgetMB = 1
	v.start().status()

	c := n.C.Move(n.C.Head().ChildAt(a[89].Time, hello))
	n.S.Finalize(n.S.Add(post(c)))
	v.shows("finalized", c)
	v.stop()
	refusesAll(v.endpoints[n.C])
	v.start().retires(n.C)
	v.shows("cross-unsafe", n.B.Move(n.B.Head().ChildAt(c.Time, consume(a[0].Message(0)), consume(c.Message(0)))))
}

// The voter that has A's only logs may be removed in a second step, so even one that replaces nobody must have them first.
func TestArchive_AValidatorThatIsStillCopyingIsNotMadeAVoter(t *testing.T) {
	n := newNetwork(t)
	v := n.found(1)[0].start()
	a := grow(n.A, 1000)
	n.S.Finalize(n.S.Add(post(a...)))
	v.shows("finalized", a[999])
	next := n.configure("validator-1")
	refusesAll(v.endpoints[n.A])
	refusesAll(next.endpoints[n.A])
	v.retires(n.A)
	next.launch()
	waitFor(t, "it to vote", func() bool {
		return v.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name}) == nil
	})
	v.stop()
	next.stop()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	start(v, next)
	for k := 0; k < len(a); k += 37 {
		next.says(a[k].Message(0), "valid finalized")
	}
}

// Only a segment's holders need have had it when its chain died. The voter that would stay cannot yet write A's logs.
func TestArchive_AVoterIsNotRemovedUntilOneThatStaysHasADeadChainsLogs(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(2)
	stays, goes := voters[0], voters[1]
	start(stays, goes)
	a := n.finalize(3, hello)
	goes.says(a[0].Message(0), "valid finalized")
	var folders []string
	waitFor(t, "A's folder", func() bool {
		folders, _ = filepath.Glob(filepath.Join(stays.config.DataDir, "index", "*", n.A.ID.String()))
		return len(folders) == 1
	})
	refusesAll(stays.endpoints[n.A])
	refusesAll(goes.endpoints[n.A])
	stays.stop()
	must(t, os.RemoveAll(folders[0]))
	must(t, os.WriteFile(folders[0], nil, 0o600))
	stays.launch()
	remove := func() error { return stays.admin.Call(t.Context(), nil, "admin_removeMember", goes.config.Name) }
	waitFor(t, "a refusal", func() bool {
		err := remove()
		if err == nil {
			t.Fatal("the voter with the only copies was removed")
		}
		return strings.Contains(err.Error(), "still copying")
	})
	must(t, os.Remove(folders[0]))
	succeeds(t, "the removal", remove)
	goes.stop()
	stays.stop()
	stays.config.Voters = stays.config.Voters[:1]
	stays.launch()
	stays.says(a[0].Message(0), "valid finalized")
}

// The validator has lost its index. A's node thinks about each request for receipts for longer than it is given at first.
func TestArchive_TheIndexFetchesABlockWhoseNodeIsSlowToBegin(t *testing.T) {
	n, v := alone(t)
	a := n.finalize(1, hello)
	v.shows("finalized", a[0])
	v.stop()
	must(t, os.RemoveAll(filepath.Join(v.config.DataDir, "index")))
	delay(v.endpoints[n.A], chaintest.Calls("Receipts"), 5500*time.Millisecond)
	v.start().says(a[0].Message(0), "valid finalized")
}

// replaceDisks replaces each validator's disk, once the one before is ready.
func replaceDisks(validators []*node) {
	for _, v := range validators {
		v.kill()
		must(v.t, os.RemoveAll(v.config.DataDir))
		v.start()
	}
}

// An object is cut short, and nobody has read it since. The disks and the archive have lost the segment above it, so no
// backfill can reach its blocks by chance.
func TestArchive_ReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged(t *testing.T) {
	n, voters, store, past := archivedPastOf(t, 2)
	filesOf := func(v *node, segment string) []string {
		files, _ := filepath.Glob(filepath.Join(v.config.DataDir, "index", "*", n.A.ID.String(), segment+".*"))
		return files
	}
	recordsBytes := func(v *node, segment string) int64 {
		for _, file := range filesOf(v, segment) {
			if info, err := os.Stat(file); err == nil && filepath.Ext(file) == ".records" {
				return info.Size()
			}
		}
		return 0
	}
	// The history counts as filled once it is archived. The disks fill from the top, and may be far behind.
	for _, v := range voters {
		waitFor(t, "the disk to have all of A's first segment", func() bool {
			first := recordsBytes(v, "000000000000")
			return first > 0 && first >= recordsBytes(v, "000000000256")
		})
	}
	for _, v := range voters {
		v.stop()
		refusesAll(v.endpoints[n.A])
		for _, file := range filesOf(v, "000000000256") {
			must(t, os.Remove(file))
		}
	}
	must(t, os.Truncate(store.Objects()[1], 0))
	start(voters...)
	voters[0].retires(n.A)
	must(t, os.Truncate(store.Objects()[0], 2000))
	replaceDisks(voters)
	for _, k := range []int{200, 0, 254} {
		voters[0].says(past[k].Message(0), "valid finalized")
	}
}

// A's node is healthy, but has deleted the block that A dropped.
func TestArchive_ALateConsumerOfAFallenBlockFallsThoughEveryDiskHasBeenReplaced(t *testing.T) {
	n, voters := threeVoters(t)
	v, a1 := voters[0], n.A.Add(hello)
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-unsafe")
	}
	n.A.Move(a1.Parent)
	n.A.Forget(a1)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	replaceDisks(voters)
	b1 := n.B.Add(consume(a1.Message(0)))
	v.says(a1.Message(0), "invalid rolled-back") // Only the fallen block's logs show that.
	n.A.Add()
	v.shows("invalid", b1)
	v.told("rollback A1: A0", "rollback A1: B0")
}

// No node will serve a retired chain again, so the validators' indexes are the only copies of its logs. Their disks
// are replaced as docs/running/members.md says: one at a time, and each validator is ready before the next is touched.
func TestArchive_ReplacingDisksOneAtATimeKeepsARetiredChainsFinalLogs(t *testing.T) {
	n, voters := threeVoters(heavy(t))
	past := voters[0].finalizesInLots(10_000)
	for _, v := range voters {
		v.shows("finalized", past[len(past)-1])
		v.says(past[0].Message(0), "valid finalized")
		v.hasFilled()
	}
	for _, v := range voters {
		v.endpoints[n.A].Hold(chaintest.Everything)
	}
	waitFor(t, "the chain to be retired", func() bool {
		_, err := voters[0].admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.A.ID, Reason: "for good", Retire: true})
		return err == nil
	})

	for _, v := range voters {
		v.stop()
		must(t, os.RemoveAll(v.config.DataDir))
		v.start()
	}
	voters[0].shows("cross-unsafe", n.B.Add(consume(past[1].Message(0))))
	voters[0].says(past[2].Message(0), "valid finalized")
}
