package judge

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// A story writes a history step by step. It has chains A, B and C, three voters and one
// entry point. Every line takes a millisecond, unless the clock is set with at.
type story struct {
	t       *testing.T
	dir     string
	out     *history.Writer
	run     history.Run
	now     moment
	made    uint32
	heads   [3]*draft
	anchors [3]*draft
	pages   []api.Block
	// replaced is the settlement block that was last reorganized away.
	replaced api.Block
	final    uint64
	notices  []api.Notice
	halts    []api.Halt
	// following has the nodes of chain A that show each of its new blocks at once.
	following []string
	// via is the validator that answers.
	via int
}

const (
	chainA = iota
	chainB
	chainC

	storyStart  = 1_000_000 * history.Second
	storyExpiry = 1000
)

var storyTime = time.UnixMicro(int64(storyStart)).UTC()

// A draft is a block of a story. It has three logs.
type draft struct {
	history.Block
	parent *draft
}

func newStory(t *testing.T) *story {
	s := &story{t: t, dir: t.TempDir(), now: storyStart}
	var err error
	if s.out, err = history.Create(s.dir, "entry-0"); err != nil {
		t.Fatal(err)
	}
	s.run = history.Run{Name: t.Name(), Start: storyStart, Stop: storyStart + 5*history.Second, ExpiryWindowSeconds: storyExpiry}
	for c := range s.heads {
		s.heads[c] = s.build(&draft{Block: history.Block{Chain: c, Timestamp: 5000}})
		s.anchors[c] = s.heads[c]
		s.out.Write(&s.heads[c].Block)
		s.run.Chains = append(s.run.Chains, history.Chain{ID: idOf(c), BlockTime: 2 * history.Second, Anchor: *s.heads[c].ref()})
		s.run.Validators = append(s.run.Validators, history.Validator{Name: fmt.Sprintf("validator-%d", c), Voter: true})
	}
	s.post()
	return s
}

func idOf(chain int) message.ChainID { return message.ChainIDFromUint64(uint64(900 + chain)) }

func (s *story) at(seconds float64) *story {
	s.now = storyStart + moment(seconds*float64(history.Second))
	return s
}

func (s *story) tick() moment {
	s.now += history.Millisecond
	return s.now
}

func (s *story) hash() (h common.Hash) {
	s.made++
	binary.BigEndian.PutUint32(h[:], s.made)
	return h
}

// build makes a block on parent, and does not publish it.
func (s *story) build(parent *draft) *draft {
	d := &draft{history.Block{Chain: parent.Chain, Number: parent.Number + 1, Hash: s.hash(), Parent: parent.Hash, Timestamp: parent.Timestamp + 2}, parent}
	for i := range uint32(3) {
		d.Logs = append(d.Logs, history.Tag(s.made*10+i))
	}
	return d
}

func (s *story) next(chain int) *draft { return s.build(s.heads[chain]) }

func (d *draft) ref() *api.Block { return &api.Block{Number: d.Number, Hash: d.Hash} }

func (d *draft) log(index uint32) history.Message {
	return history.Message{Chain: d.Chain, Number: d.Number, Timestamp: d.Timestamp, LogIndex: index, Tag: d.Logs[index]}
}

func forged(m history.Message) history.Message {
	m.Tag = ^m.Tag
	return m
}

// consume makes the log at index consume m.
func (d *draft) consume(index uint32, m history.Message) *draft {
	d.Consumed = append(d.Consumed, history.Consumed{At: index, Message: m})
	return d
}

func (s *story) publish(d *draft) *draft {
	s.out.Write(&d.Block)
	s.move(d, history.Publish)
	return d
}

// grow publishes a chain's next block, which consumes the messages.
func (s *story) grow(chain int, messages ...history.Message) *draft {
	d := s.next(chain)
	for i, m := range messages {
		d.consume(uint32(i+1), m)
	}
	return s.publish(d)
}

// twin publishes a block with the same logs as d, in its place.
func (s *story) twin(d *draft) *draft {
	again := s.build(d.parent)
	again.Logs = d.Logs
	return s.publish(again)
}

func (s *story) move(to *draft, why history.Move) {
	s.heads[to.Chain] = to
	s.out.Write(&history.Head{At: s.tick(), Chain: to.Chain, Block: *to.ref(), Move: why})
	for _, node := range s.following {
		if to.Chain == chainA && (why != history.Rollback || node == sequencerA) {
			s.view(to, node)
		}
	}
}

func (s *story) rollBack(d *draft) { s.move(d.parent, history.Rollback) }

// post adds a settlement block, with a batch for each of the blocks.
func (s *story) post(blocks ...*draft) {
	record := history.Settlement{At: s.tick(), Block: api.Block{Number: uint64(len(s.pages)), Hash: s.hash()}, Finalized: s.final}
	if len(s.pages) > 0 {
		record.Parent = s.pages[len(s.pages)-1].Hash
	}
	for _, d := range blocks {
		s.out.Write(&d.Block)
		record.Batches = append(record.Batches, history.Batch{Chain: d.Chain, FirstNumber: d.Number, Parent: d.Parent, Hashes: []common.Hash{d.Hash}})
	}
	s.pages = append(s.pages, record.Block)
	s.out.Write(&record)
}

func (s *story) finalize() {
	s.final = uint64(len(s.pages) - 1)
	s.post()
}

// reorganize takes away settlement's last block.
func (s *story) reorganize() {
	s.replaced, s.pages = s.pages[len(s.pages)-1], s.pages[:len(s.pages)-1]
	s.out.Write(&history.Settlement{At: s.tick(), Block: s.pages[len(s.pages)-1], Finalized: s.final})
}

func replacing(d *draft) api.Fall {
	return api.Fall{ChainID: idOf(d.Chain), FirstReplaced: d.ref(), LastReplaced: d.ref(), RebuildOn: d.parent.ref()}
}

// notice pushes the next notice to the entry point.
func (s *story) notice(cause api.Cause, falls ...api.Fall) {
	n := api.Notice{Number: s.latest() + 1, Cause: cause, Chains: falls, Time: storyTime, Fault: api.ChainBlock{Block: s.replaced}}
	if len(falls) > 0 && cause != api.CauseSettlementReorg {
		n.Fault = api.ChainBlock{ChainID: falls[0].ChainID, Block: *cmp.Or(falls[0].FirstReplaced, &api.Block{})}
	}
	s.push(n)
}

// reorgNotice is the least notice that is true.
func (s *story) reorgNotice() {
	s.post()
	s.reorganize()
	s.notice(api.CauseSettlementReorg)
}

func (s *story) push(n api.Notice) {
	s.notices = append(s.notices, n)
	after := len(s.notices) - 1
	s.out.Write(&history.Notices{Validator: s.via, Received: s.tick(), After: uint64(after), Notices: s.notices[after:]})
}

// cascade gives a notice that replaces the blocks, and tells their chains.
func (s *story) cascade(cause api.Cause, blocks ...*draft) {
	var falls []api.Fall
	for _, d := range blocks {
		falls = append(falls, replacing(d))
	}
	s.notice(cause, falls...)
	for _, d := range blocks {
		s.tell(d.Chain)
	}
}

func (s *story) tell(chain int) {
	s.out.Write(&history.Told{At: s.tick(), Chain: chain, Notice: uint64(s.latest())})
}

func (s *story) latest() hexutil.Uint64 { return hexutil.Uint64(len(s.notices)) }

func (s *story) serve(notices ...api.Notice) {
	s.out.Write(&history.Notices{Validator: s.via, Sent: s.tick(), Received: s.tick(), Notices: notices})
}

// check returns a check that was due now, and answered 2 ms later.
func (s *story) check(answer api.Answer, messages ...history.Message) *history.Check {
	answer.Notice = s.latest()
	q := &history.Check{Due: s.now, Messages: messages, MinLevel: api.LocalUnsafe, Chain: chainC, Timestamp: 5100}
	q.Attempts = []history.Attempt{{Validator: s.via, Sent: s.tick(), Received: s.tick(), Answer: answer}}
	q.Done = s.now
	return q
}

func validAt(level api.Level) api.Answer { return api.Answer{Verdict: api.Valid, Level: level} }

var (
	invalid = api.Answer{Verdict: api.Invalid}
	retry   = api.Answer{Verdict: api.Retry}
)

func (s *story) answer(a api.Answer, messages ...history.Message) {
	s.out.Write(s.check(a, messages...))
}

// show gives a status with just one head.
func (s *story) show(level api.Level, d *draft) {
	var heads [api.Finalized + 1]*draft
	heads[level] = d
	s.status(chainStatus(d.Chain, heads[1:]...))
}

// agree gives a status in which each chain's head is cross-unsafe, and nothing is posted.
func (s *story) agree() {
	var chains []api.ChainStatus
	for c, head := range s.heads {
		chains = append(chains, chainStatus(c, head, head, s.anchors[c], s.anchors[c]))
	}
	s.status(chains...)
}

func chainStatus(chain int, heads ...*draft) api.ChainStatus {
	var refs [4]*api.Block
	for i, d := range heads {
		if d != nil {
			refs[i] = d.ref()
		}
	}
	return api.ChainStatus{ChainID: idOf(chain), Heads: api.Heads{LocalUnsafe: refs[0], CrossUnsafe: refs[1], CrossSafe: refs[2], Finalized: refs[3]}}
}

func (s *story) status(chains ...api.ChainStatus) {
	status := api.Status{Chains: chains, Notice: s.latest(), Halts: s.halts}
	s.out.Write(&history.Status{Validator: s.via, Sent: s.tick(), Received: s.tick(), Status: status})
}

func (s *story) report(standing api.Standing, d *draft) {
	report := api.BlockReport{ChainID: idOf(d.Chain), Block: *d.ref(), Standing: standing}
	s.out.Write(&history.BlockReport{Validator: s.via, Sent: s.tick(), Received: s.tick(), Report: report})
}

// event records one that begins now, and does not move the clock past it.
func (s *story) event(e history.Event, seconds float64) {
	e.Start, e.Applied, e.TookEffect = s.tick(), s.now, true
	e.Lifted = e.Start + moment(seconds*float64(history.Second))
	e.End = e.Lifted
	s.out.Write(&e)
}

func (s *story) kill(node string, seconds float64) {
	s.event(history.Event{Do: doKill, Node: node}, seconds)
}

// cutOff parts the nodes from the validators that are not among them.
func (s *story) cutOff(seconds float64, nodes ...string) {
	others := slices.DeleteFunc([]string{"validator-0", "validator-1", "validator-2"}, func(v string) bool { return slices.Contains(nodes, v) })
	s.event(history.Event{Do: doPartition, Sides: [][]string{nodes, others}}, seconds)
}

func (s *story) halt(chain int) {
	s.halts = []api.Halt{{Number: 1}}
	s.out.Write(&history.Halt{Sent: s.tick(), Acked: s.tick(), Number: 1, Chain: chain})
}

func (s *story) resume() {
	s.halts = nil
	s.out.Write(&history.Resume{Sent: s.tick(), Acked: s.tick(), Number: 1})
}

// judge ends the story.
func (s *story) judge() *Report {
	s.t.Helper()
	s.out.Write(&s.run)
	s.out.Write(&history.End{At: s.tick()})
	if err := s.out.Close(); err != nil {
		s.t.Fatal(err)
	}
	report, err := Judge(s.dir)
	if err != nil {
		s.t.Fatal(err)
	}
	return report
}

// either returns the first if bad, or else the second.
func either[T any](bad bool, ifBad, ifGood T) T {
	if bad {
		return ifBad
	}
	return ifGood
}
