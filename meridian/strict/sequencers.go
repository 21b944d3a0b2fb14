package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// A draft is a block of B that would consume one message of A.
type draft struct {
	Message   message.Message
	Timestamp uint64
	Notice    uint64 // the latest notice when the message was first checked
	Branch    []common.Hash
}

// An outcome is what a client says of a draft, by its check and by its call before sealing.
type outcome struct {
	Verdict api.Verdict
	Action  string
	MaySeal bool
	Owed    common.Hash // the first replaced block of the last rebuild that it has passed on
}

// sequencers puts the same drafts to each of the project's clients.
type sequencers struct {
	*operator
	clients map[string]func(draft) outcome
}

func (o *operator) voterURLs() (urls []string) {
	for _, v := range o.seats {
		urls = append(urls, "http://"+o.host(v)+":9650")
	}
	return urls
}

// goClient runs until the scene's process ends.
func (o *operator) goClient() func(draft) outcome {
	belay, chain := must(client.New(o.voterURLs(), client.Options{})), message.ChainIDFromUint64(o.B.id())
	var owed atomic.Value
	owed.Store(common.Hash{})
	go func() {
		err := belay.FollowRebuilds(context.Background(), chain, func(r api.Rebuild) { owed.Store(r.FirstReplaced.Hash) })
		o.expect(ruleClients, "the Go client goes on following rebuilds", err, "for ever")
	}()
	return func(d draft) outcome {
		ctx, cancel := context.WithTimeout(context.Background(), 10*sec)
		defer cancel()
		executing := api.Executing{ChainID: chain, Timestamp: hexutil.Uint64(d.Timestamp)}
		// The verdict must be safe to go by, even for a caller that overlooks the error.
		answer, _ := belay.Check(ctx, api.Check{Messages: []message.Message{d.Message}, MinLevel: api.CrossUnsafe, Executing: executing})
		decision := belay.BeforeSeal(ctx, client.Draft{
			ChainID: chain, Sources: []message.ChainID{d.Message.Identifier.ChainID}, Notice: d.Notice,
			OnBranch: func(b api.Block) bool { return slices.Contains(d.Branch, b.Hash) },
		})
		return outcome{answer.Verdict, decision.Action.String(), decision.MaySeal(blockTime), owed.Load().(common.Hash)}
	}
}

// typeScriptClient is a process of its own. If that ends, each outcome is the error.
func (o *operator) typeScriptClient() func(draft) outcome {
	node := exec.Command("node", append([]string{"meridian/strict/sequencer.mjs", fmt.Sprint(o.B.id()), fmt.Sprint(o.A.id())}, o.voterURLs()...)...)
	node.Stderr, node.SysProcAttr = o.log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	drafts, outcomes := json.NewEncoder(must(node.StdinPipe())), json.NewDecoder(must(node.StdoutPipe()))
	must(0, node.Start())
	return func(d draft) (got outcome) {
		if err := errors.Join(drafts.Encode(d), outcomes.Decode(&got)); err != nil {
			got.Action = err.Error()
		}
		return got
	}
}

// draftOn returns a draft on B's head, as if its message had been checked as of a notice.
func (s sequencers) draftOn(source *built, notice uint64) draft {
	d := draft{Message: source.logs[0], Timestamp: uint64(time.Now().Unix()), Notice: notice}
	s.do(func() {
		for b := s.B.head; b != nil; b = b.parent {
			d.Branch = append(d.Branch, b.Hash)
		}
	})
	return d
}

func (s sequencers) newestOfA() (b *built) {
	s.do(func() { b = s.A.head })
	return b
}

// expectSeal shows that the clients do not pass by refusing everything. It returns the draft that the last of them would seal.
func (s sequencers) expectSeal(when string) (d draft) {
	for name, put := range s.clients {
		s.insist(ruleClients, "the "+name+" client seals "+when, func() error {
			d = s.draftOn(s.newestOfA(), s.latestNotice())
			if got := put(d); got.Verdict != api.Valid || !got.MaySeal {
				return fmt.Errorf("it says %+v", got)
			}
			return nil
		})
	}
	return d
}

// expectNoSeal puts one draft to each client again and again, for 3 s.
func (s sequencers) expectNoSeal(when string, d draft, verdict api.Verdict, action string) {
	var group sync.WaitGroup
	for name, put := range s.clients {
		group.Go(func() {
			for end := time.Now().Add(3 * sec); time.Now().Before(end); time.Sleep(50 * ms) {
				got := put(d)
				// Any call may go unanswered, and that is as safe.
				safe := !got.MaySeal && (got.Verdict == verdict || got.Verdict == api.Retry) && (got.Action == action || got.Action == "leave-out")
				s.expect(ruleClients, fmt.Sprintf("the %s client refuses %s, with %+v", name, when, got), safe, true)
			}
		})
	}
	group.Wait()
}

// expectRebuild has B consume a log that A then rolls back, inside a fault. B is left to hear of that from the clients.
func (s sequencers) expectRebuild(when string, fault func(meanwhile func())) {
	var source *built
	s.do(func() { s.B.deaf, s.B.withholding, s.A.withholding, source = true, true, true, s.extend(s.A) })
	s.do(func() { s.B.source = nil; s.extend(s.B, source.logs[0]) })
	d := s.expectSeal("before a rollback " + when)
	d.Message = source.logs[0]
	fault(func() {
		s.instant("rollback", func() { s.move(s.A, source.parent, history.Rollback); s.extend(s.A) })
	})
	for name, put := range s.clients {
		s.insist(ruleClients, "the "+name+" client passes on the rebuild "+when, func() error {
			if got := put(d); !slices.Contains(d.Branch, got.Owed) || got.Action != "rebuild" {
				return fmt.Errorf("it says %+v", got)
			}
			return nil
		})
	}
	s.expectNoSeal("while a rebuild is owed", d, api.Invalid, "rebuild")
	s.obeyGate(s.B)
	s.do(func() { s.A.withholding, s.B.source = false, s.A })
	d.Branch = s.draftOn(source, 0).Branch
	s.expectNoSeal("a message that was checked before the notice", d, api.Invalid, "recheck")
}

func tryClients(o *operator) {
	o.init()
	s := sequencers{o, map[string]func(draft) outcome{"Go": o.goClient(), "TypeScript": o.typeScriptClient()}}
	refusals := func(when string, d draft) func() {
		return func() {
			time.Sleep(100 * ms) // until the signals have taken effect
			s.expectNoSeal(when, d, api.Retry, "leave-out")
		}
	}
	refuse := refusals("in a halt", s.expectSeal("at first"))
	o.stopEverything()
	refuse()
	o.paused(o.names[0], refuse)
	o.resumeAll()
	refuse = refusals("with no quorum", s.expectSeal("after a halt"))
	o.paused(o.names[1], func() { o.paused(o.names[2], refuse) })
	o.allDown(refusals("with no validator", s.expectSeal("after a pause")))

	s.expectRebuild("with no fault", func(rollBack func()) { rollBack() })
	s.expectRebuild("as a voter sleeps", func(rollBack func()) { o.paused(o.names[0], func() { rollBack(); time.Sleep(4 * sec) }) })
	s.expectRebuild("as all restart, one with no disk", func(rollBack func()) {
		back := o.kill(o.seats...)
		o.wipe(1)
		rollBack()
		back()
	})
	s.expectRebuild("across a restore", func(rollBack func()) { o.restore(o.backUp(), restoration{beforeConfirm: rollBack}) })
	s.expectSeal("at last")
}
