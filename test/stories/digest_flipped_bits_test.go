//go:build crashpoints

package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// One validator spoils the hash of the first log, or the first message, of every block that it reads.
func TestDigest_AValidatorThatFlipsBitsInvalidatesNoSoundBlock(t *testing.T) {
	for _, place := range []string{"log-hash", "claim"} {
		t.Run(place, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			voters[0].launch(flipAt(place))
			start(voters[1:]...)
			voters[0].ready()
			n.A.KeepFilling(t)
			// Sooner or later a block falls to the faulty validator.
			waitFor(t, "an alarm", func() bool {
				_, consumer := n.pair()
				voters[1].shows("cross-unsafe", consumer)
				return slices.ContainsFunc(voters, func(v *node) bool { return strings.Contains(v.said.String(), mismatchAlarm) })
			})
			voters[1].told()

			forgery := n.C.Add(hello, consume(forged(n.A.Add(hello).Message(0))))
			voters[1].shows("cross-unsafe", n.A.Add(hello))
			voters[1].shows("invalid", forgery)
		})
	}
}

func TestDigest_AValidatorAloneReadsAgainBeforeItRefutes(t *testing.T) {
	for _, place := range []string{"log-hash:1", "claim:1"} {
		t.Run(place, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0").start(flipAt(place))
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			n.A.KeepFilling(t)
			v.shows("cross-unsafe", n.B.Add(consume(a1.Message(0))))
			v.logs(mismatchAlarm)
			v.says(a1.Message(0), "valid cross-unsafe")
			v.told()
		})
	}
}

func TestDigest_ASpoiledFingerprintIsRepaired(t *testing.T) {
	for name, notice := range map[string]func(*node, *block){
		"once a check has met it": func(v *node, b *block) { v.ask(checkOf(b.Message(0), api.CrossUnsafe)) },
		"though nobody asks":      func(*node, *block) {},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			v := n.configure("validator-0").start(flipAt("log-hash:1"))
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			notice(v, a1)
			v.logs("have been repaired")
			v.says(a1.Message(0), "valid cross-unsafe")
		})
	}
}

// withFaultyVoter begins a story with three voters, of which the first spoils every reading alike.
func withFaultyVoter(t *testing.T, place string) (n *network, faulty *node, others []*node) {
	n = newNetwork(t)
	voters := n.found(3)
	voters[0].launch(flipAt(place))
	start(voters[1:]...)
	voters[0].ready()
	return n, voters[0], voters[1:]
}

func forEachFlip(t *testing.T, story func(t *testing.T, place string)) {
	t.Parallel()
	for _, place := range []string{"log-hash", "claim"} {
		t.Run(place, func(t *testing.T) { story(t, place) })
	}
}

// aloneGetsReceipts publishes a source and its consumer, whose receipts the others' nodes refuse them. It returns
// once this validator has asked for the consumer's, which it gets when its node of B is healed.
func (v *node) aloneGetsReceipts(others []*node) (consumer *block) {
	for _, other := range others {
		refusesReceipts(other.endpoints[v.A], other.endpoints[v.B])
	}
	source := v.A.Add(hello)
	v.shows("cross-unsafe", source)
	v.endpoints[v.B].Hold(chaintest.Receipts)
	consumer = v.B.Add(consume(source.Message(0)))
	waitFor(v.t, "the first reading", func() bool { return v.endpoints[v.B].Faulted() > 0 })
	return consumer
}

// standsOnceHealed heals every node of A and B, and demands that a block then rises, with no notice.
func (v *node) standsOnceHealed(b *block, others ...*node) {
	for _, voter := range append(others, v) {
		voter.endpoints[v.A].Heal()
		voter.endpoints[v.B].Heal()
	}
	v.shows("cross-unsafe", b)
	v.told()
}

// The faulty voter reads the consumer, and reads it again, while the others are paused.
func TestDigest_NoSoundBlockFallsThoughTheFaultyValidatorsPeersArePaused(t *testing.T) {
	forEachFlip(t, func(t *testing.T, place string) {
		n, faulty, others := withFaultyVoter(t, place)
		consumer := faulty.aloneGetsReceipts(others)
		others[0].pause()
		others[1].pause()
		faulty.endpoints[n.B].Heal()
		time.Sleep(3 * time.Second)
		others[0].wake()
		others[1].wake()
		faulty.raisesAlarmAbout(consumer)
		faulty.logs("kind=readings-differ")
		others[0].standsOnceHealed(consumer, others[1])
	})
}

// One of the others is dead, and the last hears neither chain. It reads the faulty voter's copy of each block.
func TestDigest_AFaultyValidatorThatAloneHearsTheChainsInvalidatesOnlyAForgery(t *testing.T) {
	forEachFlip(t, func(t *testing.T, place string) {
		n, faulty, others := withFaultyVoter(t, place)
		others[1].kill()
		refusesAll(others[0].endpoints[n.A])
		refusesAll(others[0].endpoints[n.B])
		refusesAll(others[0].endpoints[n.C])
		source := n.A.Add(hello)
		faulty.shows("cross-unsafe", source)
		consumer := n.B.Add(consume(source.Message(0)))
		faulty.raisesAlarmAbout(consumer)
		// Only a block's first message is misread.
		forgery := n.C.Add(consume(n.B.Head().Child(hello).Message(0)), consume(forged(source.Message(0))))
		faulty.shows("invalid", forgery)
		faulty.outlasts(lookPace, consumer)
	})
}

// The faulty voter made the source's fingerprints, and only it gets that block's receipts. Another voter compares the message.
func TestDigest_NoSoundBlockFallsOnAFaultyPeersReadingAlone(t *testing.T) {
	n, faulty, others := withFaultyVoter(t, "log-hash")
	refusesReceipts(others[0].endpoints[n.A], others[1].endpoints[n.A], others[1].endpoints[n.B], faulty.endpoints[n.B])
	source := n.A.Add(hello)
	others[0].shows("cross-unsafe", source)
	consumer := n.B.Add(consume(source.Message(0)))
	others[0].outlasts(4*time.Second, consumer)
	others[0].standsOnceHealed(consumer, others[1], faulty)
}

// withAbandonedSource begins a story in which a validator has read a final block of A, and A is then abandoned. Its node is slow to refuse.
func withAbandonedSource(t *testing.T, flip string) (v *node, consumer *block) {
	n := newNetwork(t)
	v = n.configure("validator-0").start(flipAt(flip))
	source := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(source)))
	v.shows("finalized", source)
	v.endpoints[n.A].Tamper(chaintest.Everything, func(string) string { time.Sleep(500 * time.Millisecond); return "" })
	return v, v.consumesOnceAbandoned(source)
}

func TestDigest_AMisreadMessageInvalidatesNoBlockThoughItsSourceIsAbandoned(t *testing.T) {
	v, consumer := withAbandonedSource(t, "claim:1")
	v.shows("cross-unsafe", consumer)
}

// A forgery of that block looks just the same, and must fall within 10 s.
func TestDigest_ASpoiledFingerprintInvalidatesNoBlockThoughItsChainIsAbandoned(t *testing.T) {
	v, consumer := withAbandonedSource(t, "log-hash")
	v.outlasts(patience, consumer)
}

// The first voter misreads the timestamp of every block 1. It alone is shown A1 at first, and only the others are shown B1 and C1.
// Only one voter gets the consumer's receipts, so it is the one to compare the message.
func TestDigest_AMisreadTimestampInvalidatesNoSoundBlock(t *testing.T) {
	t.Parallel()
	for k, name := range []string{"the faulty voter compares", "another voter compares"} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			voters := n.found(3)
			faulty := voters[0]
			lagging := map[*chaintest.Endpoint]*chain{faulty.endpoints[n.B]: n.B, faulty.endpoints[n.C]: n.C, voters[1].endpoints[n.A]: n.A, voters[2].endpoints[n.A]: n.A}
			for e, c := range lagging {
				e.Lag(c.Head())
			}
			faulty.launch(flipAt("timestamp"))
			start(voters[1:]...)
			faulty.ready()
			source := n.A.Add(hello)
			faulty.shows("cross-unsafe", source)
			voters[1].shows("cross-unsafe", n.B.Add(), n.C.Add())
			for e := range lagging {
				e.Lag(nil)
				polls := e.Polls()
				waitFor(t, "some polls", func() bool { return e.Polls() > polls+4 })
			}

			refusesReceipts(voters[1-k].endpoints[n.B], voters[2].endpoints[n.B])
			consumer := n.B.Add(consume(source.Message(0)))
			voters[k].shows("cross-unsafe", consumer)

			wrong := source.Message(0)
			wrong.Identifier.Timestamp -= 2 // Neither reading bears it out.
			faulty.shows("invalid", n.C.Add(consume(wrong)))
			faulty.outlasts(time.Second, consumer)
		})
	}
}

func TestDigest_ABlockRisesThoughItsSourcesTimestampWasMisread(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0").start(flipAt("timestamp"))
	source := n.A.Add(hello)
	v.shows("cross-unsafe", source)
	n.B.Add()
	consumer := n.B.Add(consume(source.Message(0)))
	waitFor(t, "a decision", func() bool {
		v.outlasts(lookPace, consumer)
		return v.standing(consumer) == "cross-unsafe"
	})
}
