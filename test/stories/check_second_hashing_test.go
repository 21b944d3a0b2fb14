//go:build crashpoints

package stories

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// spoils publishes a block of A that only this validator's node serves. So all have its fingerprints from this one.
func (v *node) spoils(others []*node) *block {
	for _, other := range others {
		refusesReceipts(other.endpoints[v.A])
	}
	b := v.A.Add(hello)
	others[0].shows("cross-unsafe", b)
	return b
}

func prune(c *chain, validators ...*node) {
	for _, v := range validators {
		v.endpoints[c].Tamper(chaintest.Receipts, notFound)
	}
}

func TestCheck_AFaultyValidatorMakesNoRealLogInvalidAnywhere(t *testing.T) {
	n, faulty, others := withFaultyVoter(t, "log-hash")
	for range 12 {
		b := n.A.Add(hello)
		others[0].shows("cross-unsafe", b)
		for _, v := range append(others, faulty) {
			v.says(b.Message(0), "valid cross-unsafe")
			v.says(forged(b.Message(0)), "invalid no-such-log")
		}
	}
}

func TestCheck_AMismatchIsRetryWhileTheOnlyTwoLiveValidatorsDiffer(t *testing.T) {
	n, faulty, others := withFaultyVoter(t, "log-hash")
	others[1].kill()
	b := faulty.spoils(others[:1])
	others[0].endpoints[n.A].Heal()
	others[0].neverSays(3*time.Second, "invalid", b.Message(0), api.LocalUnsafe)
	others[0].logs(mismatchAlarm)
	others[0].listsTrouble(api.TroubleHashedOnce, "only one validator")
	n.S.Finalize(n.S.Add(post(b)))
	others[0].listsTrouble(api.TroubleKind(api.ProblemAwaitsHashing), "two hashings of the block differ")
	others[0].shows("cross-safe", b)
	others[0].stop()
	others[0].start().neverSays(2*time.Second, "invalid", b.Message(0), api.LocalUnsafe)

	others[1].start()
	for _, v := range append(others, faulty) {
		v.says(b.Message(0), "valid finalized")
		v.says(forged(b.Message(0)), "invalid no-such-log")
	}
}

// The faulty voter hashes the single log as wrongly as it did the block. Its other logs are sound.
func TestCheck_AValidatorIsNotTheSecondHasherOfItsOwnSingleLog(t *testing.T) {
	voters, agent := withLogsAgent(t)
	voters[0].launch(flipAt("log-hash"))
	start(voters[1:]...)
	voters[0].ready()
	b := voters[0].aloneHashes(voters[1:], agent)
	for _, v := range voters {
		v.says(forged(b.Message(1)), "invalid no-such-log")
		v.neverSays(2*time.Second, "invalid", b.Message(0), api.LocalUnsafe)
	}
}

// No check names the blocks until they are final, and the nodes have pruned them.
func TestCheck_SpoiledFingerprintsAreRepairedBeforeTheNodesPruneTheirBlocks(t *testing.T) {
	n, faulty, others := withFaultyVoter(t, "log-hash")
	blocks, all := n.finalize(24, hello), append(others, faulty)
	others[0].shows("finalized", blocks[len(blocks)-1])
	time.Sleep(5 * time.Second)
	prune(n.A, all...)
	for _, v := range all {
		for _, b := range blocks {
			v.says(b.Message(0), "valid finalized")
			v.says(forged(b.Message(0)), "invalid no-such-log")
		}
	}
}

func TestCheck_AForgeryOfAPrunedBlockIsInvalidThroughRestartsAndOnANewValidator(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	start(voters...)
	voters[2].stop()
	a := n.finalize(3, hello)
	voters[0].shows("finalized", a[2])
	time.Sleep(2 * time.Second)
	reader := n.configure("reader")
	all := append(voters, reader)
	prune(n.A, all...)
	voters[0].stop()
	voters[1].stop()
	start(voters...)
	reader.start()
	for _, v := range all {
		v.says(forged(a[0].Message(0)), "invalid no-such-log")
	}
}

// A2 is below the anchor, so only the index has its timestamp. Only the faulty voter's node serves its receipts.
func TestCheck_AFaultyValidatorsOldTimestampMakesNoRealLogInvalid(t *testing.T) {
	n := newNetwork(t)
	source := grow(n.A, 4)[1]
	voters := n.found(3)
	refusesReceipts(voters[1].endpoints[n.A], voters[2].endpoints[n.A])
	voters[0].launch(flipAt("second-timestamp"))
	start(voters[1:]...)
	for _, v := range voters {
		v.neverSays(2*time.Second, "invalid", source.Message(0), api.LocalUnsafe)
	}
	voters[1].endpoints[n.A].Heal()
	for _, v := range voters {
		v.says(source.Message(0), "valid finalized")
	}
}

// The faulty voter reads the history while the others are paused, and its node is then gone. They can only copy from it.
func TestCheck_ABlockThatWasHashedOnceMakesNoRealLogInvalidWhereItIsCopied(t *testing.T) {
	copiesABlockThatWasHashedOnce(t, func(_, _ *node, wake func()) { wake() })
}

func TestCheck_ACrashDoesNotCorroborateABlockThatWasHashedOnce(t *testing.T) {
	t.Run("of the voter that read it", func(t *testing.T) {
		copiesABlockThatWasHashedOnce(t, func(faulty, _ *node, wake func()) {
			faulty.kill()
			wake()
			faulty.start(flipAt("fetched-log-hash"))
		})
	})
	t.Run("of one that copied it", func(t *testing.T) {
		copiesABlockThatWasHashedOnce(t, func(_, sound *node, wake func()) {
			wake()
			sound.hasFilled()
			sound.kill()
			sound.start()
		})
	})
}

func TestCheck_ALostNoteDoesNotCorroborateABlockThatWasHashedOnce(t *testing.T) {
	for name, spoil := range map[string]func(first, second string) error{
		"one copy is deleted": func(first, _ string) error { return os.Remove(first) },
		"both are damaged": func(first, second string) error {
			return errors.Join(os.Truncate(first, 10), os.Truncate(second, 10))
		},
	} {
		t.Run(name, func(t *testing.T) {
			copiesABlockThatWasHashedOnce(t, func(_, sound *node, wake func()) {
				wake()
				sound.hasFilled()
				sound.kill()
				data := sound.config.DataDir
				must(t, spoil(filepath.Join(data, "hashed-once"), filepath.Join(data, "index", "hashed-once")))
				sound.start()
			})
		})
	}
}

// The faulty voter reads the history while the others are paused, and its node is then gone.
func TestCheck_AClaimWithTheTimestampThatWasMisreadIsNotValid(t *testing.T) {
	n := newNetwork(t)
	past := grow(n.A, 4)
	source, wrong := past[1], past[1].Message(0)
	wrong.Identifier.Timestamp ^= 1
	voters := n.found(3)
	faulty := voters[0]
	refusesReceipts(faulty.endpoints[n.A], voters[1].endpoints[n.A], voters[2].endpoints[n.A])
	faulty.launch(flipAt("second-timestamp"))
	start(voters[1:]...)
	faulty.ready()
	voters[1].pause()
	voters[2].pause()
	faulty.endpoints[n.A].Heal()
	waitFor(t, "the faulty voter to come to the block", func() bool {
		node, err := faulty.client.Node(t.Context())
		return err == nil && len(node.History) > 0 && !slices.ContainsFunc(node.Backfill, func(b api.Backfill) bool {
			return b.ChainID == n.A.ID && uint64(b.Reached) > source.Number+1
		})
	})
	faulty.neverSays(2*time.Second, "valid", wrong, api.LocalUnsafe)
	refusesReceipts(faulty.endpoints[n.A])
	voters[1].wake()
	voters[2].wake()
	for _, v := range voters {
		v.says(past[2].Message(0), "valid finalized")
		v.neverSays(2*time.Second, "valid", wrong, api.LocalUnsafe)
	}
	voters[1].endpoints[n.A].Heal()
	for _, v := range voters {
		v.says(source.Message(0), "valid finalized")
		v.says(wrong, "invalid no-such-log")
	}
}

func copiesABlockThatWasHashedOnce(t *testing.T, then func(faulty, sound *node, wake func())) {
	n := newNetwork(t)
	source := grow(n.A, 4)[1]
	voters := n.found(3)
	faulty := voters[0]
	refusesReceipts(faulty.endpoints[n.A], voters[1].endpoints[n.A], voters[2].endpoints[n.A])
	faulty.launch(flipAt("fetched-log-hash"))
	start(voters[1:]...)
	faulty.ready()
	voters[1].pause()
	voters[2].pause()
	faulty.endpoints[n.A].Heal()
	faulty.hasFilled()
	refusesReceipts(faulty.endpoints[n.A])
	then(faulty, voters[1], func() { voters[1].wake(); voters[2].wake() })
	for _, v := range voters {
		v.says(source.Parent.Message(0), "valid finalized")
		v.neverSays(2*time.Second, "invalid", source.Message(0), api.LocalUnsafe)
	}
	voters[1].endpoints[n.A].Heal()
	for _, v := range voters {
		v.says(source.Message(0), "valid finalized")
	}
}

// The message's timestamp is later than that of the oldest block in the index, which is above the block that it names.
func TestDigest_TwoValidatorsReadTheOldestTimestampThoughItsBlockIsPruned(t *testing.T) {
	n := newNetwork(t)
	past := grow(n.A, 4)
	voters := n.found(3)
	for _, v := range voters {
		v.endpoints[n.A].Tamper(chaintest.Receipts, func(reply string) string {
			if strings.Contains(reply, past[0].Hash.Hex()) {
				return notFound(reply)
			}
			return reply
		})
	}
	start(voters...)
	wrong := past[0].Message(0)
	wrong.Identifier.Timestamp = past[2].Time
	voters[0].says(wrong, "invalid no-such-log")
	prune(n.A, voters...)
	voters[0].shows("invalid", n.B.Add(consume(wrong)))
}

// The consumer's message names a posted block. The faulty voter reads a far higher number there, and the source is then abandoned.
func TestDigest_AMisreadBlockNumberInvalidatesNoBlockThoughItsSourceIsAbandoned(t *testing.T) {
	n, faulty, others := withFaultyVoter(t, "claimed-number")
	source := n.A.Add(hello)
	n.S.Add(post(source))
	faulty.shows("cross-safe", source)
	refusesReceipts(others[0].endpoints[n.B], others[1].endpoints[n.B])
	consumer := n.B.Move(n.B.Head().ChildAt(source.Last().Time, consume(source.Message(0))))
	faulty.outlasts(2*time.Second, consumer)
	succeeds(t, "the abandon", func() error { return faulty.abandonByForce(n.A) })
	faulty.outlasts(2*time.Second, consumer)
	others[0].endpoints[n.B].Heal()
	others[0].shows("cross-unsafe", consumer)
}

func TestDigest_AValidatorAloneReadsAgainBeforeItTellsOfAWait(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(flipAt("claimed-number:1"))
	source := n.A.Add(hello)
	n.S.Add(post(source))
	v.shows("cross-safe", source)
	consumer := n.B.Move(n.B.Head().ChildAt(source.Last().Time, consume(source.Message(0))))
	time.Sleep(2 * time.Second)
	succeeds(t, "the abandon", func() error { return v.abandonByForce(n.A) })
	v.outlasts(time.Second, consumer)
	v.shows("cross-unsafe", consumer)
}
