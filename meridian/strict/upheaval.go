package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// An upheaval has the chains and their nodes misbehave while an operator is at work, and not only before.
type upheaval struct {
	*operator
	keyOfA string
	over   atomic.Bool
	// A restored cluster cannot know that a log had gone and come again, and asks the operator about a posted block that a chain has left.
	// So the chains do neither while this is locked, and it guards the time at which they last did.
	restoring  sync.Mutex
	lastHidden time.Time
}

// drawUpheaval draws five procedures from a seed, and the causes and faults that go on throughout. Odd seeds have three nodes to a chain.
func drawUpheaval(name string, seed uint64) scene {
	nodes := 1 + 2*int(seed%2)
	return scene{name: name, chainNodes: nodes, settlementNodes: nodes, operate: func(o *operator) {
		o.init()
		u := &upheaval{operator: o}
		u.issueKeyOfA()
		o.every(50*ms, u.askInOtherWays)
		backups := []string{o.backUp()}
		o.awaitFinality()
		var group sync.WaitGroup
		for stream, blow := range []func(*rand.Rand){u.drawCause, u.drawCause, u.drawNodeFault} {
			r := rand.New(rand.NewPCG(seed, uint64(stream+1)))
			group.Go(func() {
				for ; !u.over.Load(); time.Sleep(sec + time.Duration(r.IntN(9000))*ms) {
					blow(r)
				}
			})
		}
		defer group.Wait()
		defer u.over.Store(true)
		r := rand.New(rand.NewPCG(seed, 0))
		for range 5 {
			time.Sleep(time.Duration(r.IntN(8000)) * ms)
			o.leaveMarks()
			backups = append(backups, o.backUp())
			time.Sleep(time.Duration(r.IntN(8000)) * ms)
			u.drawWork(r, backups)
		}
		o.resumeAll()
	}}
}

func (u *upheaval) issueKeyOfA() { u.keyOfA = u.keyFor(u.A) }

func (u *upheaval) drawWork(r *rand.Rand, backups []string) {
	i := r.IntN(3)
	v, other, lasts := u.seats[i], u.seats[(i+1)%3], time.Duration(r.IntN(6000))*ms
	restart := func() {
		back := u.kill(u.seats...)
		time.Sleep(lasts)
		back()
		u.awaitReady(ruleAdmin, u.seats...)
	}
	switch kind := r.IntN(10); {
	case kind < 3:
		how := restoration{keepDisks: r.IntN(2) == 0, readerRuns: r.IntN(2) == 0, outage: time.Duration(r.IntN(2)*r.IntN(25)) * sec}
		if r.IntN(3) == 0 {
			how.beforeConfirm = restart
		}
		u.settled(func() { u.restore(backups[max(0, len(backups)-1-r.IntN(3))], how) })
		if r.IntN(3) == 0 {
			restart()
		}
	case kind == 3:
		u.settled(u.recoverAfterHalt)
	case (kind == 4 || kind > 7) && u.spare < len(u.names):
		victims, after := [][]int{{v}, {other}, {u.spare}, {v, other}, append([]int{u.spare}, u.seats...)}[r.IntN(5)], time.Duration(r.IntN(150))*ms
		u.interrupt = func() {
			time.Sleep(after)
			back := u.kill(victims...)
			time.Sleep(lasts / 3)
			back()
			u.awaitReady(ruleAdmin, victims...)
		}
		u.replace(v, other)
		u.dismiss(v)
	case kind == 5:
		u.newDisks(v, other, reader)
	case kind == 6:
		old := u.copyDisk(v)
		time.Sleep(lasts)
		u.stopEverything()
		back := u.kill(u.seats...)
		u.putDisk(v, old)
		back()
		u.awaitReady(ruleAdmin, u.seats...)
		u.resumeAll()
	default:
		u.paused(u.names[v], func() { u.paused(u.names[other], wait(2*lasts)) })
	}
}

// settled does something once every chain is on its posted blocks, and keeps them there meanwhile.
func (u *upheaval) settled(meanwhile func()) {
	u.restoring.Lock()
	defer u.restoring.Unlock()
	time.Sleep(time.Until(u.lastHidden.Add(10 * sec)))
	u.await(func() bool {
		return !slices.ContainsFunc(u.chains, func(c *chain) bool { return !c.head.covers(c.posted) })
	})
	meanwhile()
	u.obeyLostNotices()
}

// obeyLostNotices has the chains make the rebuilds that are owed for notices which a restore has dropped.
func (u *upheaval) obeyLostNotices() {
	status := u.status(u.seats[0])
	if status == nil {
		return
	}
	u.do(func() {
		for i, c := range u.chains {
			owed := status.Chains[i].Rebuild
			if owed == nil || owed.Notice >= status.OldestNotice || !c.head.covers(u.blocks[owed.FirstReplaced.Hash]) {
				continue
			}
			u.rebuild(c, u.blocks[owed.FirstReplaced.Hash], u.blocks[owed.RebuildOn.Hash])
		}
	})
}

func (u *upheaval) drawNodeFault(r *rand.Rand) {
	c, lasts := []*chain{u.A, u.B, u.S}[r.IntN(3)], wait(time.Duration(200+r.IntN(4000))*ms)
	if k := r.IntN(len(c.nodes)); k > 0 {
		var stuck *built
		u.do(func() { stuck = c.head })
		u.ail(history.Event{Do: "freeze"}, c, k, ailment{Show: stuck.Hash}, func() {
			time.Sleep(time.Duration(r.IntN(12)) * sec)
			if r.IntN(2) == 0 {
				u.down(c.nodes[3-k], lasts)
			}
		})
		return
	}
	[]func(){
		func() { u.down(c.nodes[0], lasts) },
		func() { u.paused(c.nodes[0], lasts) },
		func() { u.cut(c, r.Perm(3)[:2], lasts) },
	}[r.IntN(3)]()
	time.Sleep(6 * sec)
}

func (u *upheaval) drawCause(r *rand.Rand) {
	depth, same, announced := 1+r.IntN(3), r.IntN(2) == 0, r.IntN(2) == 0
	switch kind := r.IntN(13); {
	case kind < 3:
		u.rewind(depth, false, announced)
	case kind < 5:
		u.reorganize(depth, same)
	case (kind == 5 || kind == 6) && !u.mayConsume():
	case kind == 5:
		u.forgeA()
	case kind == 6:
		u.ring()
	case kind == 7:
		u.instant("B posts all", func() {
			if u.B.head != u.B.posted && u.B.head.covers(u.B.posted) {
				u.settle(u.B.batch(u.B.head))
			}
		})
	case !u.restoring.TryLock():
	default:
		switch kind {
		case 8:
			u.conflict()
		case 9:
			if posted := u.postA(nil); posted != nil {
				time.Sleep(time.Duration(r.IntN(2000)) * ms)
				u.world.leave(posted)
			}
		case 10:
			u.void(u.chains[r.IntN(3)], r.IntN(7))
		default:
			u.rewind(depth, true, announced)
		}
		u.lastHidden = time.Now()
		u.restoring.Unlock()
	}
}

// mayConsume reports whether a check is valid, and so no halt is in force.
func (u *upheaval) mayConsume() bool {
	var final *built
	u.do(func() { final = u.finalHead(u.D).below(1) })
	return u.ask(u.anyValidator(), 500*ms, question{messages: final.logs[:1], level: api.CrossUnsafe})[0]
}

// void asks for a block to be voided, posted or not. It may be refused.
func (u *upheaval) void(c *chain, depth int) {
	a := u.admin(u.anyValidator())
	defer a.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 3*sec)
	defer cancel()
	void := &history.Void{Sent: history.Now(), Chain: c.index}
	u.instant("void", func() { void.Block = c.head.below(depth).Block })
	number, err := a.VoidBlock(ctx, api.VoidRequest{ChainID: message.ChainIDFromUint64(c.id()), Hash: void.Block.Hash, Reason: "drawn"})
	if err == nil {
		void.Acked, void.Notice = history.Now(), number
	}
	u.history.Write(void)
}

// rewind has A replace unposted blocks, perhaps by ones with the same logs.
func (u *upheaval) rewind(depth int, same, announced bool) {
	var dropped []*built
	u.instant("rollback", func() {
		base := u.A.head.below(depth)
		if !base.covers(u.A.posted) {
			return
		}
		for b := u.A.head; b != base; b = b.parent {
			dropped = slices.Insert(dropped, 0, b)
		}
		u.move(u.A, base, history.Rollback)
		for _, b := range dropped {
			if same {
				u.A.like = b
			}
			u.extend(u.A)
		}
	})
	if len(dropped) == 0 || !announced {
		return
	}
	c := must(client.New([]string{"http://" + u.host(u.anyValidator()) + ":9650"}, client.Options{Key: u.keyOfA}))
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 3*sec)
	defer cancel()
	_ = c.AnnounceRewind(ctx, message.ChainIDFromUint64(u.A.id()), dropped[0].Block, dropped[len(dropped)-1].Block) // The nodes show the rollback too.
}

func (u *upheaval) anyValidator() (v int) {
	u.do(func() { v = u.asked[rand.N(len(u.asked))] })
	return v
}

// reorganize replaces settlement's newest blocks by a longer branch. Unless that has the same batches, the chains post theirs again.
func (u *upheaval) reorganize(depth int, same bool) {
	u.instant("settlement_reorg", func() {
		tip, lost := u.S.head, []history.Batch(nil)
		for ; depth > 0 && tip != u.S.final; tip = tip.parent {
			depth, lost = depth-1, slices.Concat(tip.batches, lost)
		}
		if !same {
			for _, batch := range slices.Backward(lost) {
				if c, parent := u.chains[batch.Chain], u.blocks[batch.Parent]; c.posted.covers(parent) {
					c.posted = parent
				}
			}
			lost = nil
		}
		for tip = u.build(u.S, tip, nil, lost...); tip.Number <= u.S.head.Number; tip = u.build(u.S, tip, nil) {
			u.history.Write(&history.Settlement{At: history.Now(), Block: tip.Block, Parent: tip.parent.Hash, Batches: tip.batches, Finalized: u.S.final.Number})
		}
		u.move(u.S, tip, history.Publish)
	})
}

// ring has C and D consume from each other at one timestamp, soundly.
func (u *upheaval) ring() {
	u.instant("cycle", func() {
		next := &built{Block: api.Block{Number: u.D.head.Number + 1}, time: uint64(time.Now().Unix()), salt: rand.Uint64()}
		u.C.like, u.D.like = next, next
		u.extend(u.D, u.extend(u.C, u.D.message(next, 0, plainLog(next.salt))).logs[0])
	})
}

// askInOtherWays sends a check that may be held, and one as an OP Stack node would.
func (u *upheaval) askInOtherWays() {
	_, b := u.draw()
	v, m, level, now := u.anyValidator(), b.logs[rand.N(len(b.logs))], api.Levels[rand.N(4)], uint64(time.Now().Unix())
	executing := api.Executing{ChainID: message.ChainIDFromUint64(u.B.id()), Timestamp: hexutil.Uint64(now)}
	record := func(answer api.Answer, sent, received moment) {
		u.history.Write(&history.Check{
			MinLevel: level, Chain: u.B.index, Timestamp: now, Messages: []history.Message{u.short(m)},
			Attempts: []history.Attempt{{Validator: v, Sent: sent, Received: received, Answer: answer}},
		})
	}
	go func() {
		check := map[string]any{"messages": []message.Message{m}, "minLevel": level, "executing": executing, "wait": 2500}
		if r, sent, received := request[api.Answer](u.world, v, 3*sec, "belay_check", []any{check}); len(r) == 1 && r[0].Result != nil {
			record(*r[0].Result, sent, received)
		}
	}()
	go func() {
		safety := map[api.Level]string{api.LocalUnsafe: "unsafe", api.CrossUnsafe: "cross-unsafe", api.CrossSafe: "safe", api.Finalized: "finalized"}[level]
		switch r, sent, received := request[json.RawMessage](u.world, v, 3*sec, "interop_checkAccessList", []any{message.AccessList(m.Claim()), safety, executing}); {
		case len(r) != 1:
		case r[0].Error == nil:
			// It names no notice and no level, so it is recorded with a notice that the rules on those cannot compare.
			record(api.Answer{Verdict: api.Valid, Level: level, Notice: 1 << 62}, sent, received)
		case r[0].Error.Code == -320600:
			record(api.Answer{Verdict: api.Invalid}, sent, received)
		}
	}()
}
