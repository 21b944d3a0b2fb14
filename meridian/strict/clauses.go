package main

import (
	"context"
	"encoding/json"
	"errors"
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

// Scenes for the clauses that no record of ordinary traffic shows.

const keptNotices = 4096

// draft returns what a chain's next block will be, and its first log.
func (c *chain) draft(at uint64) (*built, message.Message) {
	next := &built{Block: api.Block{Number: c.head.Number + 1}, time: at, salt: rand.Uint64()}
	return next, c.message(next, 0, plainLog(next.salt))
}

// standStill stops the chains and their batches, so that there is one right answer.
func (o *operator) standStill(still bool) {
	o.do(func() {
		for _, c := range o.chains {
			c.idle, c.withholding = still, still
		}
	})
}

// weave has the chains build some blocks, each of which consumes from unposted blocks of any chain.
func (o *operator) weave(count int) {
	o.instant("weave", func() {
		for range count {
			var consumed []message.Message
			for range rand.N(3) {
				from := o.chains[rand.N(len(o.chains))]
				consumed = append(consumed, from.head.below(rand.N(3)).logs[rand.N(20)])
			}
			o.extend(o.chains[rand.N(len(o.chains))], consumed...)
		}
	})
}

// wouldFall describes what a rollback of a block undoes, from the chains' own record.
func (o *operator) wouldFall(c *chain, number uint64) (falls []string) {
	first := map[int]uint64{c.index: number}
	for grew := true; grew; {
		grew = false
		for _, x := range o.chains {
			for b := x.head; b != nil; b = b.parent {
				if at, fallen := first[x.index]; fallen && at <= b.Number {
					continue
				}
				if slices.ContainsFunc(b.consumed, func(m message.Message) bool {
					at, fallen := first[o.indexOf(m.Identifier.ChainID)]
					return fallen && at <= m.Identifier.BlockNumber
				}) {
					first[x.index], grew = b.Number, true
				}
			}
		}
	}
	for _, x := range o.chains {
		if at, fallen := first[x.index]; fallen {
			lost, b := 0, x.head
			for ; b.Number >= at; b = b.parent {
				lost += len(b.consumed)
			}
			falls = append(falls, fmt.Sprint(x.id(), x.head.below(int(x.head.Number-at)).Block, x.head.Block, b.Block, lost, 0))
		}
	}
	return falls
}

func (o *operator) indexOf(id message.ChainID) int {
	return slices.IndexFunc(o.chains, func(c *chain) bool { return message.ChainIDFromUint64(c.id()) == id })
}

func describeFalls(chains []api.Fall) (falls []string) {
	for _, f := range chains {
		if f.FirstReplaced != nil && f.RebuildOn != nil {
			falls = append(falls, fmt.Sprint(f.ChainID, *f.FirstReplaced, *f.LastReplaced, *f.RebuildOn, uint64(f.MessagesLost), uint64(f.BlocksUncounted)))
		}
	}
	slices.Sort(falls)
	return falls
}

// expectExposures asks about every unposted block of a new weave, and then makes one of those rollbacks.
func (o *operator) expectExposures(meanwhile func()) {
	o.standStill(true)
	defer o.standStill(false)
	time.Sleep(300 * ms)
	o.weave(24)
	for _, c := range o.chains {
		o.awaitRead(c, c.head)
	}
	before := o.latestNotice()
	var group sync.WaitGroup
	group.Go(meanwhile)
	answered := 0
	for range 5 {
		for _, c := range o.chains {
			for b := c.head; b != c.posted; b = b.parent {
				for v := range reader + 1 {
					if r, _, _ := request[api.Exposure](o.world, v, 20*ms, "belay_exposure", []any{hexutil.Uint64(c.id()), hexutil.Uint64(b.Number)}); len(r) == 1 && r[0].Result != nil {
						answered++
						o.expect(ruleExposure, fmt.Sprintf("%s, of chain-%d's block %d", o.names[v], c.index, b.Number), describeFalls(r[0].Result.Chains), o.wouldFall(c, b.Number))
					}
				}
			}
		}
		time.Sleep(100 * ms)
	}
	group.Wait()
	o.expect(ruleExposure, "some exposure is given", answered > 0, true)
	o.awaitReady(ruleAdmin, o.seats...)
	depth := min(2, int(o.A.head.Number-o.A.posted.Number))
	want := o.wouldFall(o.A, o.A.head.Number+1-uint64(depth))
	o.rollBack(depth)
	o.do(func() { o.extend(o.A) }) // A rival with no child is only a doubt, and its blocks would fall in two notices.
	o.expect(ruleExposure, "the next notice is the one foretold", describeFalls(o.noticeAfter(before).Chains), want)
	time.Sleep(sec)
}

func (o *operator) noticeAfter(number uint64) (n api.Notice) {
	o.insist(ruleAdmin, "a notice", func() error {
		r, _, _ := request[[]api.Notice](o.world, o.seats[0], sec, "belay_notices", []any{hexutil.Uint64(number)})
		if len(r) != 1 || r[0].Result == nil || len(*r[0].Result) == 0 {
			return fmt.Errorf("there is none after %d", number)
		}
		n = (*r[0].Result)[0]
		return nil
	})
	return n
}

// expectRing has some chains consume in a circle the very logs by which they consume, and reads the notice's ring.
func (o *operator) expectRing(size int) {
	o.standStill(true)
	defer o.standStill(false)
	time.Sleep(300 * ms)
	before, order := o.latestNotice(), rand.Perm(len(o.chains))[:size]
	var ring []api.ChainBlock
	o.instant("cycle", func() {
		// Each consumes the first log of the next chain's second block.
		now := uint64(time.Now().Unix())
		var seconds []*built
		var logs []message.Message
		for _, i := range order {
			second, _ := o.chains[i].draft(now)
			second.Number++
			seconds, logs = append(seconds, second), append(logs, o.chains[i].message(second, 0, plainLog(second.salt)))
		}
		for k, i := range order {
			c := o.chains[i]
			c.like, _ = c.draft(now)
			b := o.extend(c, logs[(k+1)%size])
			c.like = seconds[k]
			o.extend(c)
			ring = append(ring, api.ChainBlock{ChainID: message.ChainIDFromUint64(c.id()), Block: b.Block})
		}
	})
	n := o.noticeAfter(before)
	if len(n.Ring) > 0 {
		at := max(0, slices.IndexFunc(ring, func(b api.ChainBlock) bool { return b.ChainID == n.Ring[0].ChainID }))
		ring = slices.Concat(ring[at:], ring[:at])
	}
	o.expect(ruleRing, "the cause and the ring", fmt.Sprint(n.Cause, n.Ring), fmt.Sprint(api.CauseCycle, ring))
	time.Sleep(sec)
}

func tryExposure(o *operator) {
	o.warmUp()
	backup := o.backUp()
	for i, fault := range []func(){
		func() {},
		func() { o.paused(o.names[max(0, slices.Index(o.names, o.node(0).Leader))], wait(1500*ms)) },
		func() { o.newDisks(1) },
	} {
		o.expectExposures(fault)
		o.expectRing(2 + i)
		time.Sleep(4 * sec)
	}
	o.restore(backup, restoration{})
	o.rollBackUnposted(1)
	time.Sleep(8 * sec)
	o.expectExposures(func() {})
}

// expectKept reads a validator's notices from the oldest that it must have, polled and pushed, and then from before those that it has.
func (o *operator) expectKept(v int, latest uint64, seen map[uint64]string) {
	var status *api.Status
	o.insist(ruleAdmin, "a status", func() error {
		if status = o.status(v); status == nil {
			return fmt.Errorf("%s gives none", o.names[v])
		}
		return nil
	})
	oldest := uint64(status.OldestNotice)
	o.expect(ruleKept, fmt.Sprintf("%s keeps notices %d to %d", o.names[v], oldest, latest), oldest > 1 && oldest <= uint64(status.Notice)-keptNotices+1, true)
	wrong := 0
	compare := func(n api.Notice, number uint64) {
		text := string(must(json.Marshal(n)))
		if seen[number] == "" {
			seen[number] = text
		}
		if uint64(n.Number) != number || seen[number] != text {
			wrong++
		}
	}
	after := oldest - 1
	o.insist(ruleKept, o.names[v]+" serves them", func() error {
		for after < latest {
			r, _, _ := request[[]api.Notice](o.world, v, sec, "belay_notices", []any{hexutil.Uint64(after)})
			if len(r) != 1 || r[0].Result == nil || len(*r[0].Result) == 0 {
				return fmt.Errorf("it has none after %d", after)
			}
			for _, n := range *r[0].Result {
				after++
				compare(n, after)
			}
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(context.Background(), 20*sec)
	defer cancel()
	socket := must(rpc.DialContext(ctx, "ws://"+o.host(v)+":9650"))
	defer socket.Close()
	pushed := make(chan api.Notice)
	subscription, err := socket.Subscribe(ctx, "belay", pushed, "notices", hexutil.Uint64(oldest-1))
	for after = oldest - 1; err == nil && after < latest; {
		select {
		case n := <-pushed:
			after++
			compare(n, after)
		case err = <-subscription.Err():
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	o.expect(ruleKept, o.names[v]+" pushes them", err, nil)
	o.expect(ruleKept, "notices that are out of place, or differ", wrong, 0)
	for _, cursor := range []hexutil.Uint64{0, hexutil.Uint64(oldest - 2)} {
		_, refusal := socket.Subscribe(ctx, "belay", pushed, "notices", cursor)
		for _, err := range []error{refusal, socket.CallContext(ctx, new([]api.Notice), "belay_notices", cursor)} {
			coded, _ := errors.AsType[rpc.Error](err)
			o.expect(ruleKept, fmt.Sprint(o.names[v], " refuses the cursor ", cursor, ": ", err), coded != nil && coded.ErrorCode() == api.CodeCursorTooOld, true)
		}
	}
}

func tryManyNotices(o *operator) {
	o.warmUp()
	o.do(func() { o.C.deaf, o.C.withholding, o.D.deaf, o.D.withholding = true, true, true, true })
	o.rollBackUnposted(2)
	time.Sleep(3 * sec)
	tip := o.burst(o.D, keptNotices+100)
	o.awaitRead(o.D, tip)
	a := o.admin(0)
	defer a.Close()
	var latest uint64
	back := func() {}
	for i := range keptNotices + 100 {
		if i == 20 {
			back = o.kill(2)
		}
		void := &history.Void{Sent: history.Now(), Chain: o.D.index, Block: tip.Block}
		o.insist(ruleAdmin, "a void", func() (err error) {
			ctx, cancel := context.WithTimeout(context.Background(), 5*sec)
			defer cancel()
			latest, err = a.VoidBlock(ctx, api.VoidRequest{ChainID: message.ChainIDFromUint64(o.D.id()), Hash: tip.Hash, Reason: "one of many"})
			return err
		})
		void.Acked, void.Notice, tip = history.Now(), latest, tip.parent
		o.history.Write(void)
	}
	o.obeyGate(o.D)
	back()
	seen := map[uint64]string{}
	look := func() {
		for _, v := range o.running() {
			o.expectKept(v, latest, seen)
		}
	}
	look()
	back = o.kill(0, 1, 2, reader)
	o.wipe(1, reader)
	back()
	look()
	o.obeyGate(o.C) // Its notice is forgotten, and the rebuild is still owed.
}
