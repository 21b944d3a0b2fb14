package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A pair is two stories that differ in one point. The good one must pass, and the
// bad one must break exactly the rules named.
type pair struct {
	name   string
	breaks []rule
	play   func(s *story, bad bool)
}

var allPairs = slices.Concat(
	supportPairs, orderPairs, cascadePairs, containmentPairs, verdictPairs, haltPairs, recoveryPairs,
	evidencePairs, behindPairs, clockPairs, returnPairs, conflictPairs, abandonPairs, sharedTimestampPairs, isolationPairs, doubtPairs,
	chaosPairs, momentPairs, waitPairs, decreePairs, wordPairs, derivedPairs, routePairs, agePairs, streamPairs,
)

func TestPromises(t *testing.T) {
	for _, p := range allPairs {
		for _, bad := range []bool{false, true} {
			t.Run(p.name+either(bad, "/bad", "/good"), func(t *testing.T) {
				t.Parallel()
				s := newStory(t)
				p.play(s, bad)
				report := s.judge()
				for r, named := range rules {
					got := report.Promises[named.promise].Rules[named.name].Violations > 0
					if want := bad && slices.Contains(p.breaks, rule(r)); got != want {
						t.Errorf("%s/%s broken: %t, want %t; all violations: %v", named.promise, named.name, got, want, report.Violations)
					}
				}
			})
		}
	}
}

func TestEveryRuleIsBrokenBySomeStory(t *testing.T) {
	for r, named := range rules {
		if !slices.ContainsFunc(allPairs, func(p pair) bool { return slices.Contains(p.breaks, rule(r)) }) {
			t.Errorf("no story breaks %s/%s", named.promise, named.name)
		}
	}
}

// threeHops publishes a block on each chain, each consuming from the one before.
func threeHops(s *story) (a, b, c *draft) {
	a = s.grow(chainA)
	b = s.grow(chainB, a.log(0))
	return a, b, s.grow(chainC, b.log(0))
}

var supportPairs = []pair{
	{"cross-safe with a source two hops away unposted", []rule{ruleSupported}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.post(either(bad, []*draft{b, c}, []*draft{a, b, c})...)
		s.show(api.CrossSafe, c)
	}},
	{"finalized with a source posted but not finalized", []rule{ruleSupported}, func(s *story, bad bool) {
		a, b, _ := threeHops(s)
		s.post(b)
		s.finalize()
		s.post(a)
		s.show(either(bad, api.Finalized, api.CrossSafe), b)
	}},
	{"cross-safe after settlement dropped the batch", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.reorganize()
		s.show(either(bad, api.CrossSafe, api.CrossUnsafe), a)
	}},
	{"cross-safe by a batch that does not extend what is settled", []rule{ruleSupported}, func(s *story, bad bool) {
		first, second := s.grow(chainA), s.grow(chainA)
		s.post(second, first)
		s.show(api.CrossSafe, either(bad, second, first))
	}},
	{"the replacement of a posted block that fell finalizes", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.post(b)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a, b)
		s.move(b.parent, history.Obey)
		again := s.grow(chainB)
		s.post(again)
		s.finalize()
		s.show(api.Finalized, either(bad, b, again))
	}},
	{"cross-unsafe with a forged message", []rule{ruleNeverCrossUnsafe}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.show(api.CrossUnsafe, s.grow(chainB, a.log(0), either(bad, forged(a.log(1)), a.log(1))))
	}},
	{"cross-unsafe on a cycle of logs, not of blocks", []rule{ruleNeverCrossUnsafe}, func(s *story, bad bool) {
		a, b := s.next(chainA), s.next(chainB)
		consumer, source := either[uint32](bad, 0, 1), either[uint32](bad, 1, 0)
		s.publish(a.consume(consumer, b.log(source)))
		s.publish(b.consume(consumer, a.log(source)))
		s.show(api.CrossUnsafe, a)
	}},
	{"cross-unsafe on consuming its own log", []rule{ruleNeverCrossUnsafe}, func(s *story, bad bool) {
		a := s.next(chainA)
		s.show(api.CrossUnsafe, s.publish(a.consume(1, a.log(either[uint32](bad, 1, 0)))))
	}},
	{"cross-unsafe before the ring's last member", []rule{ruleNeverCrossUnsafe}, func(s *story, bad bool) {
		a, b := s.next(chainA), s.next(chainB)
		s.publish(a.consume(1, b.log(0)))
		s.show(either(bad, api.CrossUnsafe, api.LocalUnsafe), a)
		s.publish(b.consume(1, a.log(0)))
		s.show(api.CrossUnsafe, a)
	}},
}

var orderPairs = []pair{
	{"finalized falls on another validator", []rule{ruleFinalizedStays}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.finalize()
		s.show(api.Finalized, a)
		s.via = 1
		s.show(api.Finalized, either(bad, a.parent, a))
	}},
	{"a level falls with a notice about another chain", []rule{ruleFallHasNotice}, func(s *story, bad bool) {
		a, b := s.grow(chainA), s.grow(chainB)
		s.show(api.CrossUnsafe, a)
		s.rollBack(a)
		s.rollBack(b)
		s.cascade(api.CauseRollback, either(bad, b, a))
		s.show(api.CrossUnsafe, a.parent)
	}},
	{"cross-safe falls with no notice", []rule{ruleFallHasNotice}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.post(a)
		s.show(api.CrossSafe, a)
		s.reorganize()
		if !bad {
			s.notice(api.CauseSettlementReorg, api.Fall{ChainID: idOf(chainA), New: api.Heads{CrossSafe: a.parent.ref()}})
		}
		s.show(api.CrossSafe, a.parent)
	}},
	{"validators differ on a notice", []rule{ruleNoticesAgree}, func(s *story, bad bool) {
		s.reorgNotice()
		other := s.notices[0]
		other.Cause = either(bad, api.CauseCycle, other.Cause)
		s.serve(other)
	}},
	{"validators differ on a notice's time", []rule{ruleNoticesAgree}, func(s *story, bad bool) {
		s.reorgNotice()
		other := s.notices[0]
		other.Time = other.Time.Add(either(bad, time.Millisecond, 0))
		s.serve(other)
	}},
	{"a notice has no time", []rule{ruleNoticeTime}, func(s *story, bad bool) {
		s.push(api.Notice{Number: 1, Time: either(bad, time.Time{}, storyTime)})
	}},
	{"notices have a gap", []rule{ruleNoticesAgree}, func(s *story, bad bool) {
		s.serve(api.Notice{Number: 1, Time: storyTime}, api.Notice{Number: either[hexutil.Uint64](bad, 3, 2), Time: storyTime})
	}},
	{"a notice that was shown is not served", []rule{ruleNoticesServed}, func(s *story, bad bool) {
		s.reorgNotice()
		s.serve(either(bad, nil, s.notices)...)
	}},
	{"a level is lost in a restart", []rule{ruleFallHasNotice, ruleSurvives}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.show(api.CrossUnsafe, a)
		s.kill("validator-0", 1)
		s.at(2).show(api.CrossUnsafe, either(bad, a.parent, a))
	}},
	{"a notice is lost in a restart", []rule{ruleNoticesServed, ruleSurvives}, func(s *story, bad bool) {
		s.reorgNotice()
		s.kill("validator-0", 1)
		s.notices = either(bad, nil, s.notices)
		s.at(2).status()
	}},
}

var cascadePairs = []pair{
	{"the second hop is told late", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.at(1).rollBack(a)
		s.cascade(api.CauseRollback, a, b)
		s.at(either(bad, 11.1, 10.9)).cascade(api.CauseRollback, c)
	}},
	{"a chain is never told far enough", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		later := s.grow(chainB)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a, either(bad, later, b))
		s.at(12)
	}},
	{"the clock stops while the source is out of reach", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.cutOff(5, "chain-0")
		s.rollBack(a)
		s.grow(chainA)
		s.at(either(bad, 15.1, 14.9)).cascade(api.CauseRollback, a, b, c)
	}},
	{"the clock stops without a quorum, but rejoining has a bound", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.kill("validator-0", 2)
		s.kill("validator-1", 2)
		s.rollBack(a)
		s.at(either(bad, 27.1, 26.9)).cascade(api.CauseRollback, a, b, c)
		s.event(history.Event{Do: doSlowLink}, 0) // so that recovery is not yet due
	}},
	{"voters that only a reader reaches are no quorum", []rule{ruleChainTold}, func(s *story, bad bool) {
		s.run.Validators = append(s.run.Validators, history.Validator{Name: "reader-0", Voter: bad})
		a, b, c := threeHops(s)
		s.kill("validator-2", 12)
		s.cutOff(12, "validator-0")
		s.rollBack(a)
		s.at(12.5).cascade(api.CauseRollback, a, b, c)
	}},
	{"a voter that outlived the quorum must rejoin too", []rule{ruleChainTold}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.kill("validator-0", 2)
		s.kill("validator-1", 2)
		s.at(3).status()
		if bad {
			s.via = 2
			s.status()
		}
		s.via = 0
		s.kill("validator-1", 13)
		s.rollBack(a)
		s.at(15).cascade(api.CauseRollback, a, b, c)
	}},
	{"a chain need not be told of a lost batch whose blocks it never published", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.next(chainA)
		s.post(a)
		s.reorganize()
		if bad {
			s.publish(a)
			s.post(s.build(a.parent))
		}
		s.at(12).tick()
		s.status()
	}},
	{"the clock stops without settlement only for a consumer that was not yet matched", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		if bad {
			s.show(api.CrossUnsafe, b)
		}
		s.cutOff(5, settlementNode)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		s.at(14.9).cascade(api.CauseRollback, b)
	}},
	{"a late block's clock starts at its publication", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		b := s.at(5).grow(chainB, a.log(0))
		s.grow(chainA)
		s.at(either(bad, 15.1, 14.9)).cascade(api.CauseRollback, b)
	}},
	{"a message far beyond its source's head", []rule{ruleChainTold}, func(s *story, bad bool) {
		m := s.grow(chainA).log(0)
		m.Number += 1000
		b := s.grow(chainB, m)
		s.at(1).grow(chainA) // Only now is the source past the message's timestamp.
		s.at(either(bad, 11.1, 10.9)).cascade(api.CauseInvalidMessage, b)
	}},
	{"a conflict with settlement goes untold", []rule{ruleChainTold}, func(s *story, bad bool) {
		a := s.grow(chainA)
		other := s.build(a.parent)
		s.post(other)
		conflict := replacing(a)
		conflict.RebuildOn = other.ref()
		s.notice(api.CauseSettlementConflict, conflict)
		s.at(either(bad, 10.1, 9.9)).tell(chainA)
	}},
	{"a status keeps a rolled-back head", []rule{ruleFallShown}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.at(either(bad, 10.1, 9.9)).show(api.LocalUnsafe, a)
	}},
	{"valid after 10 s, although the clock has stopped", []rule{ruleNoLateValid}, func(s *story, bad bool) {
		a, _, c := threeHops(s)
		s.cutOff(12, "chain-0")
		s.rollBack(a)
		s.at(either(bad, 10.1, 9.9)).answer(validAt(api.CrossUnsafe), c.log(0))
	}},
}

var containmentPairs = []pair{
	{"a notice takes a bystander", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b, bystander := s.grow(chainB, a.log(0)), s.grow(chainC)
		s.rollBack(a)
		s.cascade(api.CauseRollback, either(bad, []*draft{a, b, bystander}, []*draft{a, b})...)
	}},
	{"the feeder of a cycle stands, and its consumer falls", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a, b, c := s.next(chainA), s.next(chainB), s.next(chainC)
		if bad {
			a.consume(0, c.log(0))
		} else {
			c.consume(0, a.log(0))
		}
		s.publish(c)
		s.publish(a.consume(1, b.log(2)))
		s.publish(b.consume(1, a.log(2)))
		s.cascade(api.CauseCycle, a, b)
		s.report(api.InvalidBlock, c)
	}},
	{"a chain is told to rewind too far", []rule{ruleRebuildPoint}, func(s *story, bad bool) {
		s.grow(chainA)
		a := s.grow(chainA)
		s.rollBack(a)
		part := replacing(a)
		part.RebuildOn = either(bad, a.parent.parent, a.parent).ref()
		s.notice(api.CauseRollback, part)
	}},
	{"a chain is told to rebuild on a posted block that is invalid, and never told better", []rule{ruleRebuildPoint}, func(s *story, bad bool) {
		a := s.grow(chainA)
		rival := s.build(a.parent)
		wrong := s.build(rival).consume(1, forged(s.anchors[chainB].log(0)))
		top := s.build(wrong)
		s.post(rival, wrong)
		s.publish(top)
		s.post(top)
		conflict := replacing(a)
		conflict.RebuildOn = top.ref()
		s.notice(api.CauseSettlementConflict, conflict)
		if !bad {
			invalid := replacing(wrong)
			invalid.LastReplaced = top.ref()
			s.notice(api.CauseInvalidMessage, invalid)
		}
	}},
	{"a cross-unsafe consumer outlives its source's twin", []rule{ruleReappeared}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.show(api.CrossUnsafe, b)
		s.rollBack(a)
		s.twin(a)
		s.cascade(api.CauseRollback, either(bad, []*draft{a}, []*draft{a, b})...)
	}},
	{"a consumer of the twin falls only if it came before the notice", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.twin(a)
		if bad {
			s.cascade(api.CauseRollback, a)
			s.cascade(api.CauseRollback, s.grow(chainB, a.log(0)))
		} else {
			s.cascade(api.CauseRollback, a, s.grow(chainB, a.log(0)))
		}
	}},
	{"a status shows a consumer of a twin fallen, and its chain drops it before anyone reads the notice", []rule{ruleOnlyFallen}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, either(bad, s.anchors[chainA], a).log(0))
		s.rollBack(a)
		s.twin(a)
		owing := chainStatus(chainB)
		owing.Rebuild = &api.Rebuild{FirstReplaced: *b.ref(), RebuildOn: *b.parent.ref(), Notice: 1}
		s.out.Write(&history.Status{Sent: s.tick(), Received: s.tick(), Status: api.Status{Chains: []api.ChainStatus{owing}, Notice: 1}})
		s.at(1).rollBack(b)
		s.cascade(api.CauseRollback, a, b)
	}},
	{"a consumer of a twin is posted in a final block before the notice that invalidates it", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		later := s.grow(chainB)
		s.rollBack(a)
		s.post(s.twin(a), b, later)
		s.finalize()
		if bad {
			s.show(api.Finalized, b)
		}
		s.cascade(api.CauseRollback, a, b)
		s.move(b.parent, history.Obey)
	}},
	{"a consumer in between goes as the notice says", []rule{ruleSupported}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.rollBack(a)
		again := s.twin(a)
		s.cascade(api.CauseRollback, either(bad, []*draft{a, b}, []*draft{a})...)
		s.post(again, b)
		s.at(12).show(api.CrossSafe, b)
	}},
	{"a chain returns to a branch, and only new consumers stand", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a := s.grow(chainA)
		b := s.grow(chainB, a.log(0))
		s.rollBack(a)
		s.cascade(api.CauseRollback, a, b)
		s.move(a, history.Publish)
		s.grow(chainA)
		c := s.grow(chainC, a.log(0))
		s.answer(validAt(api.CrossUnsafe), a.log(0), either(bad, b, c).log(0))
	}},
}

var verdictPairs = []pair{
	{"valid for a forgery among real messages", []rule{ruleTrueLevel}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.answer(either(bad, validAt(api.CrossUnsafe), invalid), a.log(0), forged(a.log(1)))
	}},
	{"valid past the expiry window", []rule{ruleTrueLevel}, func(s *story, bad bool) {
		a := s.grow(chainA)
		q := s.check(validAt(api.CrossUnsafe), a.log(0))
		q.Timestamp, q.Timeout = a.Timestamp+storyExpiry-1, either[uint64](bad, 2, 1)
		s.out.Write(q)
	}},
	{"valid for a malformed question", []rule{ruleTrueLevel}, func(s *story, bad bool) {
		q := s.check(either(bad, validAt(api.CrossUnsafe), invalid))
		q.Malformed = true
		s.out.Write(q)
	}},
	{"valid on an unknown chain", []rule{ruleTrueLevel}, func(s *story, bad bool) {
		q := s.check(either(bad, validAt(api.CrossUnsafe), invalid), s.grow(chainA).log(0))
		q.Chain = history.UnknownChain
		s.out.Write(q)
	}},
	{"valid above the true level", []rule{ruleTrueLevel}, func(s *story, bad bool) {
		s.answer(validAt(either(bad, api.CrossSafe, api.CrossUnsafe)), s.grow(chainA).log(0))
	}},
	{"valid before publication, beyond the clock error", []rule{ruleTrueLevel}, func(s *story, bad bool) {
		s.run.ClockError = 5 * history.Millisecond
		a := s.next(chainA)
		s.at(1).answer(validAt(api.CrossUnsafe), a.log(0))
		s.at(either(bad, 1.008, 1.004)).publish(a)
	}},
	{"valid after anyone had the notice", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a, b, c := threeHops(s)
		s.rollBack(a)
		s.answer(validAt(api.CrossUnsafe), c.log(0))
		s.cascade(api.CauseRollback, a, b, c)
		s.via = 2
		s.answer(either(bad, validAt(api.CrossUnsafe), invalid), c.log(0))
	}},
	{"valid after the notice, unless the log has reappeared", []rule{ruleNotUndone}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.cascade(api.CauseRollback, a)
		if !bad {
			s.twin(a)
		}
		s.answer(validAt(api.CrossUnsafe), a.log(0))
	}},
	{"valid from a validator that was cut off", []rule{ruleCutOff}, func(s *story, bad bool) {
		s.cutOff(5, "validator-0")
		s.via = either(bad, 0, 1)
		s.answer(validAt(api.Finalized), s.anchors[chainA].log(0))
	}},
	{"valid from a validator that heard a majority only in turn", []rule{ruleCutOff}, func(s *story, bad bool) {
		s.run.Validators = append(s.run.Validators, history.Validator{Name: "validator-3", Voter: true}, history.Validator{Name: "validator-4", Voter: true})
		s.kill("validator-3", 5)
		s.kill("validator-4", 5)
		s.cutOff(2, "validator-0", "validator-1")
		s.at(1.9).cutOff(2, "validator-0", either(bad, "validator-1", "validator-2"))
		q := s.at(1).check(validAt(api.Finalized), s.anchors[chainA].log(0))
		q.Attempts[0].Received = s.at(3).tick()
		s.out.Write(q)
	}},
	{"valid for an unposted log of a silent chain", []rule{ruleSilentChain}, func(s *story, bad bool) {
		posted, unposted := s.grow(chainA), s.grow(chainA)
		s.post(posted)
		s.at(1).cutOff(5, "chain-0")
		s.at(either(bad, 2.1, 1.9)).answer(validAt(api.CrossUnsafe), unposted.log(0))
		s.at(3).answer(validAt(api.CrossSafe), posted.log(0))
	}},
	{"invalid for a sound log", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		s.answer(either(bad, invalid, retry), s.grow(chainA).log(0))
	}},
	{"invalid for a log not seen yet", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		a := s.next(chainA)
		s.answer(either(bad, invalid, retry), a.log(0))
		s.publish(a)
	}},
	{"invalid for a log that has reappeared", []rule{ruleNotInvalid}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.rollBack(a)
		s.answer(invalid, a.log(0))
		s.twin(a)
		s.answer(either(bad, invalid, retry), a.log(0))
	}},
	{"valid at less than the agreed level", []rule{ruleAgreedLevel}, func(s *story, bad bool) {
		a, b := s.grow(chainA), s.grow(chainB)
		s.post(a)
		s.show(api.CrossSafe, a)
		s.answer(validAt(api.CrossUnsafe), a.log(0), b.log(0))
		s.answer(either(bad, validAt(api.CrossUnsafe), retry), a.log(0))
	}},
}

var haltPairs = []pair{
	{"valid during a halt", []rule{ruleHaltedCheck}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.halt(history.NoChain)
		s.answer(either(bad, validAt(api.CrossUnsafe), retry), a.log(0))
		s.resume()
		s.answer(validAt(api.CrossUnsafe), a.log(0))
	}},
	{"valid from a halted chain", []rule{ruleHaltedCheck}, func(s *story, bad bool) {
		a, b := s.grow(chainA), s.grow(chainB)
		s.halt(chainA)
		s.answer(validAt(api.CrossUnsafe), either(bad, a, b).log(0))
	}},
	{"a seal more than a block time after the halt", []rule{ruleHaltedSeal}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.at(1).halt(history.NoChain)
		s.at(either(bad, 3.1, 2.9)).grow(chainB, a.log(0))
		s.at(5).grow(chainB)
	}},
	{"only a paused sequencer is judged by its look", []rule{ruleHaltedSeal}, func(s *story, bad bool) {
		b := s.next(chainB).consume(1, s.grow(chainA).log(0))
		looked := s.tick()
		s.event(history.Event{Do: doPause, Node: either(bad, "chain-2", "chain-1")}, 4)
		s.halt(history.NoChain)
		s.out.Write(&history.Seal{At: s.at(4.1).tick(), Chain: chainB, Hash: b.Hash, Looked: looked})
		s.publish(b)
	}},
	{"a halt is lost in a restart", []rule{ruleHaltShown, ruleSurvives}, func(s *story, bad bool) {
		s.halt(history.NoChain)
		s.kill("validator-0", 1)
		s.halts = either(bad, nil, s.halts)
		s.at(2).status()
	}},
}

var recoveryPairs = []pair{
	{"one validator agrees too late", []rule{ruleAgrees}, func(s *story, bad bool) {
		threeHops(s)
		s.kill("validator-2", 10)
		for s.via = range 3 {
			s.at(either(bad && s.via == 2, 30.1, 29.9)).agree()
		}
	}},
	{"a level sticks on a settled rival of a longer branch", []rule{ruleKeepsUp}, func(s *story, bad bool) {
		a := s.grow(chainA)
		s.grow(chainA)
		for s.via = range 3 {
			s.at(6).agree()
		}
		rival := s.build(a.parent)
		s.at(30).post(rival, s.build(rival))
		conflict := replacing(a)
		conflict.RebuildOn = rival.ref()
		s.notice(api.CauseSettlementConflict, conflict)
		s.tell(chainA)
		s.at(either(bad, 50.1, 30.4)).show(api.CrossUnsafe, rival)
	}},
	{"a level sticks after recovery", []rule{ruleKeepsUp}, func(s *story, bad bool) {
		for s.via = range 3 {
			s.at(6).agree()
		}
		a := s.at(10).grow(chainA)
		s.at(either(bad, 30.1, 29.9)).show(api.CrossUnsafe, a.parent)
	}},
}
