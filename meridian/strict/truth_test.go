package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// A sketch is a small history of three chains and one validator, with no fault. Each block is number 1, and has two logs.
type sketch struct {
	dir     string
	out     *history.Writer
	run     history.Run
	blocks  byte
	notices hexutil.Uint64
	via     map[*history.Block]*api.ChainBlock // for its notice
	// rebuildOn, unless nil, takes the anchor's place in a notice.
	rebuildOn *api.Block
}

func after(seconds float64) moment { return 1000*second + moment(seconds*float64(second)) }

func newSketch(t *testing.T) *sketch {
	s := &sketch{dir: t.TempDir(), run: history.Run{Start: after(0), ExpiryWindowSeconds: 3600, Validators: []history.Validator{{Name: validator(0), Voter: true}}}}
	s.out = must(history.Create(filepath.Join(s.dir, "history"), "sketch"))
	for c := range 3 {
		anchor := api.Block{Hash: common.Hash{1, byte(c)}}
		s.out.Write(&history.Block{Chain: c, Hash: anchor.Hash})
		s.run.Chains = append(s.run.Chains, history.Chain{ID: message.ChainIDFromUint64(uint64(1 + c)), BlockTime: 2 * second, Anchor: anchor})
	}
	return s
}

// lastLog is the second log of any block of a chain, for they all have the same.
func lastLog(chain int) history.Message {
	return history.Message{Chain: chain, Number: 1, LogIndex: 1, Timestamp: 1, Tag: 7}
}

// build makes a block whose first log consumes the last of another chain's, if one is given.
func (s *sketch) build(chain int, from ...int) *history.Block {
	s.blocks++
	b := &history.Block{Chain: chain, Number: 1, Hash: common.Hash{2, s.blocks}, Parent: s.run.Chains[chain].Anchor.Hash, Timestamp: 1, Logs: []history.Tag{6, 7}}
	for _, source := range from {
		b.Consumed = append(b.Consumed, history.Consumed{Message: lastLog(source)})
	}
	s.out.Write(b)
	return b
}

// buildEmpty makes a block with no logs.
func (s *sketch) buildEmpty(chain int) *history.Block {
	s.blocks++
	b := &history.Block{Chain: chain, Number: 1, Hash: common.Hash{2, s.blocks}, Parent: s.run.Chains[chain].Anchor.Hash, Timestamp: 1}
	s.out.Write(b)
	return b
}

func (s *sketch) kill(node string, from, to float64) {
	s.out.Write(&history.Event{Do: "kill", Node: node, Start: after(from), Applied: after(from), Lifted: after(to), End: after(to)})
}

func named(b *history.Block) *api.Block { return &api.Block{Number: b.Number, Hash: b.Hash} }

func (s *sketch) publish(at float64, blocks ...*history.Block) {
	for _, b := range blocks {
		s.out.Write(&history.Head{At: after(at), Chain: b.Chain, Block: *named(b), Move: history.Publish})
	}
}

func (s *sketch) rewind(at float64, chain int) {
	s.out.Write(&history.Head{At: after(at), Chain: chain, Block: s.run.Chains[chain].Anchor, Move: history.Rollback})
}

func (s *sketch) post(at float64, blocks ...*history.Block) {
	settled := &history.Settlement{At: after(at), Block: api.Block{Number: 1, Hash: common.Hash{3}}}
	for _, b := range blocks {
		settled.Batches = append(settled.Batches, history.Batch{Chain: b.Chain, FirstNumber: 1, Parent: b.Parent, Hashes: []common.Hash{b.Hash}})
	}
	s.out.Write(settled)
}

func (s *sketch) notice(at float64, cause api.Cause, blocks ...*history.Block) {
	s.notices++
	n := api.Notice{Number: s.notices, Time: time.UnixMicro(int64(after(at))), Cause: cause}
	n.Fault = api.ChainBlock{ChainID: s.run.Chains[blocks[0].Chain].ID, Block: *named(blocks[0])}
	for _, b := range blocks {
		c := s.run.Chains[b.Chain]
		n.Chains = append(n.Chains, api.Fall{ChainID: c.ID, FirstReplaced: named(b), LastReplaced: named(b), RebuildOn: cmp.Or(s.rebuildOn, &c.Anchor), Via: s.via[b]})
	}
	s.out.Write(&history.Notices{Received: after(at), After: uint64(s.notices - 1), Notices: []api.Notice{n}})
}

func (s *sketch) status(at float64, chain int, heads api.Heads) {
	s.out.Write(&history.Status{Sent: after(at), Received: after(at), Status: api.Status{Chains: []api.ChainStatus{{ChainID: s.run.Chains[chain].ID, Heads: heads}}}})
}

func (s *sketch) valid(at float64, chain int, level api.Level) {
	answer := history.Attempt{Sent: after(at), Received: after(at), Answer: api.Answer{Verdict: api.Valid, Level: level}}
	s.out.Write(&history.Check{Messages: []history.Message{lastLog(chain)}, MinLevel: level, Timestamp: 1, Attempts: []history.Attempt{answer}})
}

func (s *sketch) want(t *testing.T, rule string, broken bool) findings {
	t.Helper()
	s.out.Write(&s.run)
	s.out.Write(&history.End{At: after(19)})
	must(0, s.out.Close())
	f, _, err := examine(must(load(s.dir)))
	if got := f.of(rule); err != nil || got.examined == 0 || got.broken > 0 != broken {
		t.Errorf("%s: got %+v and the error %v; want broken to be %v", rule, got, err, broken)
	}
	return f
}

// A source leaves its block at 2 s, and takes that back. After the notice it is posted with its consumer, which is then called cross-safe.
func TestOnlyAConsumerThatNobodyHadReportedOutlivesItsSourcesReturn(t *testing.T) {
	for name, c := range map[string]struct {
		back          float64
		named, broken bool
		meanwhile     func(s *sketch, consumer *history.Block)
	}{
		"unseen":                 {back: 4},
		"only local-unsafe":      {back: 4, meanwhile: func(s *sketch, _ *history.Block) { s.valid(1.5, 1, api.LocalUnsafe) }},
		"named by the notice":    {back: 4, broken: true, named: true},
		"its source stays away":  {back: 12.5, broken: true},
		"valid before":           {back: 4, broken: true, meanwhile: func(s *sketch, _ *history.Block) { s.valid(1.5, 1, api.CrossUnsafe) }},
		"valid until the notice": {back: 4, broken: true, meanwhile: func(s *sketch, _ *history.Block) { s.valid(5.9, 1, api.CrossUnsafe) }},
		"valid until the return": {back: 8, broken: true, meanwhile: func(s *sketch, _ *history.Block) { s.valid(7, 1, api.CrossUnsafe) }},
		"in a status": {back: 4, broken: true, meanwhile: func(s *sketch, consumer *history.Block) {
			s.status(1.5, 1, api.Heads{CrossUnsafe: named(consumer)})
		}},
		"in a block's report": {back: 4, broken: true, meanwhile: func(s *sketch, consumer *history.Block) {
			s.out.Write(&history.BlockReport{Sent: after(1.5), Received: after(1.5), Report: api.BlockReport{Block: *named(consumer), Standing: api.Live, Level: api.CrossUnsafe}})
		}},
		"by way of its own consumer": {back: 4, broken: true, meanwhile: func(s *sketch, _ *history.Block) {
			s.publish(1, s.build(2, 1))
			s.valid(1.5, 2, api.CrossUnsafe)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			source, consumer := s.build(0), s.build(1, 0)
			s.publish(1, source, consumer)
			s.rewind(2, 0)
			s.publish(c.back, source)
			if c.named {
				s.notice(6, api.CauseRollback, source, consumer)
			} else {
				s.notice(6, api.CauseRollback, source)
			}
			if c.meanwhile != nil {
				c.meanwhile(s, consumer)
			}
			s.post(13, source, consumer)
			s.status(14, 1, api.Heads{CrossSafe: named(consumer)})
			s.want(t, ruleSafe, c.broken)
		})
	}
}

// A chain leaves its block for a second. Much later a notice names that block, and its consumer, which was valid until then.
func TestANoticeOfAnotherCauseRevivesNoRollbackThatWasTakenBack(t *testing.T) {
	for name, ofItsOwn := range map[string]bool{"it falls with its source": false, "the notice is of its own rollback": true} {
		t.Run(name, func(t *testing.T) {
			s := newSketch(t)
			root, source, consumer := s.build(2), s.build(0, 2), s.build(1, 0)
			s.publish(1, root, source, consumer)
			s.rewind(2, 0)
			s.publish(3, source)
			s.valid(13, 1, api.CrossUnsafe)
			if s.rewind(14, 2); !ofItsOwn {
				s.via = map[*history.Block]*api.ChainBlock{source: {ChainID: s.run.Chains[2].ID, Block: *named(root)}}
			}
			s.valid(14.5, 1, api.CrossUnsafe)
			s.notice(15, api.CauseRollback, root, source, consumer)
			s.want(t, ruleStale, ofItsOwn)
		})
	}
}

// Two blocks each consume the other's later log. A twin of the first has that log too, and consumes nothing.
func TestOnlyAPublishedBlockIsAWayOutOfARing(t *testing.T) {
	ring := func(t *testing.T) (s *sketch, twin, second *history.Block) {
		s = newSketch(t)
		first, second := s.build(0, 1), s.build(1, 0)
		s.publish(1, first)
		s.publish(3, second)
		return s, s.build(0), second
	}
	t.Run("the notice is true", func(t *testing.T) {
		s, _, second := ring(t)
		s.notice(4, api.CauseCycle, second)
		s.want(t, ruleContained, false)
	})
	t.Run("the notice is false once the twin is published", func(t *testing.T) {
		s, twin, second := ring(t)
		s.publish(2, twin)
		s.notice(4, api.CauseCycle, second)
		s.want(t, ruleContained, true)
	})
	t.Run("the ring may not rise", func(t *testing.T) {
		s, _, _ := ring(t)
		s.valid(4, 1, api.CrossUnsafe)
		s.want(t, ruleSupported, true)
	})
}

// A source leaves its block at 2 s, and builds another at some time. The notice of its consumer comes at 17 s.
func TestADoubtStartsItsClockAtTheFirstNewBlock(t *testing.T) {
	for name, leave := range map[string]func(s *sketch, source, consumer *history.Block){
		"a low head after a break": func(s *sketch, source, consumer *history.Block) {
			s.publish(0.5, source, consumer)
			s.kill("chain-0", 1, 2.5)
			s.rewind(2, 0)
		},
		"a return to a dropped branch": func(s *sketch, source, consumer *history.Block) {
			old := s.buildEmpty(0)
			s.publish(0.1, old)
			s.publish(0.2, source)
			s.notice(0.5, api.CauseRollback, old)
			s.publish(1, consumer)
			s.publish(2, old)
		},
		"a late consumer": func(s *sketch, source, consumer *history.Block) {
			s.publish(0.1, source)
			s.rewind(0.2, 0)
			s.notice(1, api.CauseRollback, source)
			s.publish(2, consumer)
		},
	} {
		for builds, late := range map[float64]bool{6.9: true, 7.1: false} {
			t.Run(fmt.Sprint(name, "/", builds), func(t *testing.T) {
				s := newSketch(t)
				source, consumer := s.build(0), s.build(1, 0)
				s.run.Chains[0].BlockTime, s.run.Chains[1].BlockTime = 5*second, 5*second // So neither freezes.
				leave(s, source, consumer)
				s.status(2.1, 1, api.Heads{LocalUnsafe: named(consumer)})
				s.publish(builds, s.buildEmpty(0))
				s.notice(17, api.CauseRollback, source, consumer)
				s.rewind(17, 1)
				s.want(t, map[bool]string{true: ruleOtherTold, false: ruleReported}[name == "a late consumer"], late)
			})
		}
	}
}

func TestABlockThatConsumedItsOwnLogReturnsAfterARollback(t *testing.T) {
	s := newSketch(t)
	b := &history.Block{Number: 1, Hash: common.Hash{4}, Parent: s.run.Chains[0].Anchor.Hash, Timestamp: 1}
	b.Logs, b.Consumed = []history.Tag{6, 7, 0}, []history.Consumed{{At: 2, Message: lastLog(0)}}
	s.out.Write(b)
	s.publish(1, b)
	s.rewind(2, 0)
	s.notice(3, api.CauseRollback, b)
	s.publish(4, b)
	s.post(5, b)
	s.valid(6, 0, api.CrossSafe)
	s.want(t, ruleSafe, false)
}

func TestOnlyAFalseWordInvalidatesAPostedBlockAndOnlyIfItsBatchIsUnread(t *testing.T) {
	for _, c := range []struct{ unsent, read, broken bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		s := newSketch(t)
		b := s.build(0)
		s.publish(1, b)
		s.post(2, b)
		if c.read {
			chains := []api.ChainStatus{{ChainID: s.run.Chains[0].ID, Posted: named(b)}}
			s.out.Write(&history.Status{Sent: after(2.5), Received: after(2.5), Status: api.Status{Chains: chains}})
		}
		s.rewind(3, 0)
		s.out.Write(&history.Announce{Sent: after(3), First: *named(b), Last: *named(b), Unsent: c.unsent})
		s.notice(3.1, api.CauseRollback, b)
		s.want(t, ruleContained, c.broken)
	}
}

func TestAConsumerOfAReappearedLogMayFallOnlyIfItCameBeforeTheNotice(t *testing.T) {
	for published, broken := range map[float64]bool{2.9: false, 3.1: true} {
		s := newSketch(t)
		source, twin, consumer := s.build(0), s.build(0), s.build(1, 0)
		s.publish(1, source)
		s.publish(2, twin)
		s.notice(3, api.CauseRollback, source)
		s.publish(published, consumer)
		s.via = map[*history.Block]*api.ChainBlock{consumer: {ChainID: s.run.Chains[0].ID, Block: *named(source)}}
		s.notice(4, api.CauseRollback, consumer)
		s.want(t, ruleContained, broken)
	}
}

// A consumer is rolled back, and its source is then replaced. Its batch lands before Belay has reported that.
func TestADoomedBlockMayReturnUntilANoticeCallsItInvalid(t *testing.T) {
	for _, c := range []struct {
		posted bool
		shown  float64
		broken bool
	}{{true, 5.5, false}, {true, 4.5, true}, {true, 6.5, true}, {false, 5.5, true}} {
		s := newSketch(t)
		source, consumer := s.build(0), s.build(1, 0)
		s.publish(1, source, consumer)
		s.rewind(2, 1)
		s.notice(3, api.CauseRollback, consumer)
		s.publish(4, s.buildEmpty(0))
		if c.posted {
			s.post(5, consumer)
		}
		s.status(c.shown, 1, api.Heads{LocalUnsafe: named(consumer)})
		s.via = map[*history.Block]*api.ChainBlock{consumer: {ChainID: s.run.Chains[0].ID, Block: *named(source)}}
		s.notice(6, api.CauseRollback, source, consumer)
		s.want(t, ruleUndone, c.broken)
	}
}

func TestABatchThatSettlementDroppedBeforeTheNoticeBringsNoBlockBack(t *testing.T) {
	s := newSketch(t)
	source, consumer := s.build(0), s.build(1, 0)
	s.publish(1, source, consumer)
	s.post(1.2, consumer)
	s.out.Write(&history.Settlement{At: after(1.4), Block: api.Block{Number: 1, Hash: common.Hash{4}}})
	s.rewind(2, 1)
	s.notice(3, api.CauseRollback, consumer)
	s.publish(4, s.buildEmpty(0))
	s.status(5, 1, api.Heads{LocalUnsafe: named(consumer)})
	s.want(t, ruleUndone, true)
}
