package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// An announcer speaks for A's and B's sequencers, in plain JSON-RPC.
type announcer struct {
	*operator
	keyOf  map[*chain]string
	number uint64 // of A's last announcement
	unsent bool   // what A says of its blocks
}

// keyFor issues a sequencer's key.
func (o *operator) keyFor(c *chain) (key string) {
	a := o.admin()
	defer a.Close()
	o.insist(ruleAdmin, fmt.Sprint("a key for chain-", c.index), func() error {
		ctx, cancel := context.WithTimeout(context.Background(), 5*sec)
		defer cancel()
		wanted := api.KeyRequest{Name: o.unique("sequencer"), ChainID: message.ChainIDFromUint64(c.id())}
		issued, err := a.IssueKey(ctx, wanted)
		key = issued.Key
		return err
	})
	return key
}

// send repeats one call with a chain's key, at any validator, until one answers it.
func (a *announcer) send(c *chain, result any, method string, params ...any) {
	a.insist(ruleAnnounced, method, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), 2*sec)
		defer cancel()
		key := rpc.WithHeader("Authorization", "Bearer "+a.keyOf[c])
		validator := must(rpc.DialOptions(ctx, "http://"+a.host(rand.N(reader+1))+":9650", key))
		defer validator.Close()
		return validator.CallContext(ctx, result, method, append([]any{hexutil.Uint64(c.id())}, params...)...)
	})
}

func (a *announcer) announceAs(number uint64, first, last *built) (reply api.AnnounceReply) {
	options := map[string]any{"number": hexutil.Uint64(number)}
	if a.unsent {
		options["unsent"] = true
	}
	a.send(a.A, &reply, "belay_announceRewind", first.Block, last.Block, options)
	return reply
}

func (a *announcer) announce(first, last *built) api.AnnounceReply {
	a.number++
	return a.announceAs(a.number, first, last)
}

// whileIdle stops A and its batches, at a head that Belay has read and that has three unposted blocks.
func (a *announcer) whileIdle(meanwhile func(head *built)) {
	var head *built
	a.do(func() { a.A.withholding = true })
	a.await(func() bool { return a.A.head.below(3).covers(a.A.posted) })
	a.do(func() { a.A.idle, head = true, a.A.head })
	a.awaitRead(a.A, head)
	meanwhile(head)
	a.do(func() { a.A.idle, a.A.withholding = false, false })
	time.Sleep(3 * blockTime)
}

// drop has A leave its two newest blocks and build nothing, so only its word can invalidate them within 8 s.
func (a *announcer) drop(head *built, meanwhile func()) (notice uint64) {
	a.instant("rollback", func() { a.move(a.A, head.below(2), history.Rollback) })
	var group sync.WaitGroup
	group.Go(func() { time.Sleep(300 * ms); meanwhile() })
	call := &history.Announce{Sent: history.Now(), Chain: a.A.index, First: head.parent.Block, Last: head.Block}
	reply := a.announce(head.parent, head)
	call.Acked, call.Unsent, call.Reply = history.Now(), a.unsent, reply
	a.history.Write(call)
	group.Wait()
	a.expect(ruleAnnounced, "the outcome for dropped blocks", reply.Outcome, api.OutcomeRolledBack)
	a.expect(ruleAnnounced, "the reply's notice replaces them", a.replaces(uint64(reply.Notice), head.parent), true)
	for range 8 {
		var gate api.Gate
		a.send(a.A, &gate, "belay_gate")
		a.expect(ruleAnnounced, "the gate's lastAnnouncement", uint64(gate.LastAnnouncement), a.number)
	}
	return uint64(reply.Notice)
}

func (a *announcer) replaces(notice uint64, first *built) bool {
	return notice > 0 && slices.ContainsFunc(a.noticeAfter(notice-1).Chains, func(f api.Fall) bool {
		return f.FirstReplaced != nil && *f.FirstReplaced == first.Block
	})
}

// consumeLate has B consume from a block that a notice undid, and declare that it had not seen that notice.
func (a *announcer) consumeLate(source *built, notice uint64) {
	var consumer *built
	a.instant("late consumer", func() { consumer = a.extend(a.B, source.logs[0]) })
	links := []api.ChainBlock{{ChainID: message.ChainIDFromUint64(a.A.id()), Block: source.Block}}
	declared := api.Declaration{Block: consumer.Block, Messages: 1, Links: links, NextNotice: hexutil.Uint64(notice)}
	a.send(a.B, nil, "belay_declareLinks", declared)
	time.Sleep(2 * sec)
	var report api.BlockReport
	a.send(a.B, &report, "belay_block", consumer.Hash)
	a.expect(ruleAnnounced, "a late consumer with nextNotice, while its source is idle", report.Standing, "invalid")
}

func (a *announcer) dropAsVotersFail() {
	leader := func() int { return max(0, slices.Index(a.names, a.node(0).Leader)) }
	for _, fault := range []func(){
		func() { a.newDisks(leader()) },
		func() { a.paused(a.names[leader()], wait(3*sec)) },
		func() { a.kill(a.seats...)() },
	} {
		a.whileIdle(func(head *built) { a.drop(head, fault) })
	}
}

func tryAnnouncements(o *operator) {
	o.warmUp()
	a := &announcer{operator: o, keyOf: map[*chain]string{o.A: o.keyFor(o.A), o.B: o.keyFor(o.B)}}
	a.dropAsVotersFail()
	a.whileIdle(func(head *built) {
		notice := a.drop(head, func() {})
		time.Sleep(500 * ms) // until B has obeyed
		a.consumeLate(head, notice)
	})
	a.whileIdle(func(head *built) {
		a.drop(head, func() { o.instant("return", func() { o.move(o.A, head, history.Rollback) }) })
	})
	// These name blocks that A still has, so the rule against false notices judges them too.
	a.whileIdle(func(head *built) {
		o.expect(ruleAnnounced, "an old number", a.announceAs(1, head, head).Outcome, api.OutcomePassed)
		o.expect(ruleAnnounced, "the last number again", a.announceAs(a.number, head, head).Outcome, api.OutcomePassed)
		o.expect(ruleAnnounced, "a parent", a.announce(head.parent, head.parent).Outcome, api.OutcomeBuiltUpon)
		o.do(func() { o.settle(o.A.batch(head)) })
		o.expect(ruleAnnounced, "a block that was just posted", a.announce(head, head).Outcome, api.OutcomePosted)
	})
}
