package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
)

// warmUp makes a cluster, and runs it until it has finalized heads, notices, halts and keys.
func (o *operator) warmUp() {
	o.init()
	o.leaveMarks()
	o.rollBackUnposted(2)
	o.awaitFinality()
}

// blindly has the chains consume without asking Belay, as they do before there is one.
func (o *operator) blindly(meanwhile func()) {
	set := func(blind bool) {
		o.do(func() { o.B.blind, o.C.blind, o.D.blind = blind, blind, blind })
	}
	set(true)
	meanwhile()
	set(false)
}

// declareFinal has a chain that has posted nothing call its head final. Its batches are to begin there.
func (o *operator) declareFinal(c *chain) {
	o.do(func() {
		c.anchor, c.final, c.posted = c.head, c.head, c.head
		o.extend(c)
	})
}

// moveOn lets finality and the notices pass a backup.
func (o *operator) moveOn() {
	o.leaveMarks()
	o.rollBackUnposted(2)
	time.Sleep(8 * sec)
}

var operatorScenes = []scene{
	{name: "restore-twice", about: "a restore, and then two restores of one backup of the restored cluster; the other voters keep their disks", operate: func(o *operator) {
		o.warmUp()
		o.restore(o.backUp(), restoration{keepDisks: true})
		backup := o.backUp()
		for range 2 {
			o.rollBackUnposted(2)
			time.Sleep(3 * sec)
			o.restore(backup, restoration{keepDisks: true})
		}
		o.rollBackUnposted(2)
	}},
	{name: "restore-abandon-after", about: "A's node is down across a restore's confirmation, for longer than abandon_after", abandonAfter: 5 * sec, operate: func(o *operator) {
		o.init()
		time.Sleep(6 * sec)
		backup := o.backUp()
		o.await(func() bool { return o.finalHead(o.B).Number >= 7 })
		var back func()
		o.restore(backup, restoration{beforeConfirm: func() {
			back = o.begin(history.Event{Do: "kill", Node: o.A.nodes[0]}, func() { o.stop(o.A.nodes[0]) }, func() { o.start(o.A.nodes[0]) })
		}})
		time.Sleep(10 * sec)
		back()
	}},
	{name: "restore-dead-chain", about: "a backup has a retired chain's last blocks, and their consumers, as cross-safe; it is restored once they are final", operate: func(o *operator) {
		o.warmUp()
		o.retireA()
		backup := o.backUp()
		o.await(func() bool { return o.finalHead(o.A) == o.A.head })
		time.Sleep(2 * sec)
		o.restore(backup, restoration{flags: []string{"--skip", fmt.Sprint(o.A.id())}})
	}},
	{name: "long-pause", about: "a voter and the reader sleep through rollbacks, a halt, and 2,200 blocks of A that become final", operate: func(o *operator) {
		o.warmUp()
		o.paused(o.names[reader], func() {
			o.paused(o.names[o.seats[2]], func() {
				o.rollBackUnposted(2)
				time.Sleep(3 * sec)
				o.leaveMarks()
				tip := o.burst(o.A, 2200)
				o.await(func() bool { return o.finalHead(o.A).covers(tip) })
				o.rollBackUnposted(2)
				time.Sleep(3 * sec)
				o.stopEverything()
			})
		})
		time.Sleep(4 * sec)
		o.resumeAll()
	}},
	{name: "restore", about: "a restore on empty disks, of a backup that finality has passed; A rolls back before the confirmation", operate: func(o *operator) {
		o.warmUp()
		o.stopEverything()
		backup := o.backUp()
		o.resumeAll()
		o.moveOn()
		o.restore(backup, restoration{beforeConfirm: func() { o.rollBackUnposted(2) }})
		o.rollBackUnposted(2)
	}},
	{name: "restore-reader-runs", about: "a restore that the reader runs through, while the other voters keep their disks", operate: func(o *operator) {
		o.warmUp()
		backup := o.backUp()
		o.moveOn()
		o.restore(backup, restoration{keepDisks: true, readerRuns: true})
		o.rollBackUnposted(2)
	}},
	{name: "restore-owed", about: "B owes a rebuild when the backup is taken; it obeys, and is finalized far above, before the restore", operate: func(o *operator) {
		o.init()
		time.Sleep(8 * sec)
		o.do(func() { o.B.deaf, o.B.withholding = true, true })
		o.rollBackUnposted(2)
		time.Sleep(4 * sec)
		backup := o.backUp()
		tip := o.obeyGate(o.B)
		o.await(func() bool { return o.finalHead(o.B).covers(tip) })
		time.Sleep(2 * sec)
		o.restore(backup, restoration{})
	}},
	{name: "restore-added-chain", about: "a restore, which the reader runs through, loses a chain; it is added again before the confirmation", operate: func(o *operator) {
		o.leaveOut(o.D)
		o.warmUp()
		backup := o.backUp()
		o.addChain(o.D, o.seats[1])
		time.Sleep(4 * sec)
		o.restore(backup, restoration{readerRuns: true, beforeConfirm: func() { o.addChain(o.D, o.seats[0]) }})
	}},
	{name: "recover", about: "one voter misses a halt and one loses its disk; recover is tried on the first, beside the survivor and the reader", operate: func(o *operator) {
		o.warmUp()
		o.recoverAfterHalt()
		o.rollBackUnposted(2)
	}},
	{name: "members", about: "a dead voter is replaced; then all restart in a halt, one with a disk from before the change and one with none", operate: func(o *operator) {
		o.init()
		o.leaveMarks()
		old := o.copyDisk(0)
		o.leave(o.names[2])
		time.Sleep(4 * sec)
		o.expectRefusal(0, "remove", o.names[1])
		o.rollBackUnposted(2)
		o.replace(2, 0)
		o.expectRefusal(0, "add", o.names[2])
		o.leaveMarks()
		o.stopEverything()
		o.awaitHalt(o.seats[2]) // The two disks that are about to be lost may be the only ones that have it yet.
		back := o.kill(o.seats...)
		o.putDisk(0, old)
		o.wipe(1)
		o.rollBackUnposted(2)
		back()
		time.Sleep(6 * sec)
		o.resumeAll()
	}},
	{name: "members-self", about: "a running voter is asked to replace itself; it goes on as a reader, and may not vote again", operate: func(o *operator) {
		o.init()
		o.leaveMarks()
		o.rollBackUnposted(2)
		o.replace(0, 0)
		o.expectRefusal(1, "add", o.names[0])
		o.rollBackUnposted(2)
		o.dismiss(0)
	}},
	{name: "disks", about: "wrong folders and files are refused; the certificates are renewed; each disk is replaced in turn, in a halt", operate: func(o *operator) {
		o.warmUp()
		other := o.copyDisk(0)
		back := o.kill(1)
		o.expectNoStart(1, "another member's folder", `(?m)^data_dir: .*`, "data_dir: "+other)
		o.expectNoStart(1, "another cluster's name", `(?m)^cluster: .*`, "cluster: another")
		o.expectNoStart(1, "another inbox", `(?i)00b0\b`, "00b1")
		o.expectNoStart(1, "another expiry window", `(?m)^network:$`, "network:\n  expiry_window: 1h")
		back()
		o.awaitReady(ruleAdmin, 1)
		o.insist(ruleTLS, "belay certs renew", func() error { return o.run("certs", "renew", o.cluster()) })
		o.stopEverything()
		o.rollBackUnposted(2)
		o.newDisks(0, 1, 2, reader)
		o.awaitReady(ruleTLS, 0, 1, 2, reader)
		o.resumeAll()
	}},
	{name: "disks-retired-chain", about: "A is retired, with 4,000 final blocks and no node; each disk is replaced in turn", operate: func(o *operator) {
		o.init()
		tip := o.burst(o.A, 4000)
		time.Sleep(8 * sec)
		o.awaitRead(o.A, tip)
		o.retireA()
		o.await(func() bool { return o.finalHead(o.A) == o.A.head })
		time.Sleep(2 * sec)
		o.newDisks(reader, 0, 1, 2)
	}},
	{name: "hedged", about: "halts and revocations are sent while each voter in turn is paused; it wakes after the next call", operate: func(o *operator) {
		o.init()
		for _, v := range o.seats {
			o.hedge(v)
		}
		o.resumeAll()
	}},
	{name: "auto-halt", about: "three cascades pass auto_halt's limit, as the leader is killed, is paused, and loses its disk", autoHalt: 5, operate: func(o *operator) {
		o.init()
		for _, blow := range []func(int){
			func(v int) { o.down(o.names[v], wait(2*sec)) },
			func(v int) { o.paused(o.names[v], wait(2*sec)) },
			func(v int) { o.newDisks(v) },
		} {
			time.Sleep(9 * sec)
			leader, before := max(0, slices.Index(o.names, o.node(0).Leader)), o.latestNotice()
			o.rollBackUnposted(3)
			for deadline := time.Now().Add(10 * sec); o.latestNotice() == before && time.Now().Before(deadline); {
				time.Sleep(ms)
			}
			blow(leader)
			time.Sleep(2 * sec)
			o.resumeAll()
		}
	}},
	{name: "init-live", about: "init on chains that have long consumed from each other, with a batch of A on settlement that skips two blocks", operate: func(o *operator) {
		o.blindly(func() {
			o.await(func() bool { return o.A.posted.Number >= 2 })
			var skipping *built
			o.do(func() {
				o.A.withholding = true
				skipping = o.settle(batchOf(o.A, o.A.head.below(2), o.A.head))
			})
			o.await(func() bool { return o.S.final.covers(skipping) && o.finalHead(o.B).Number >= 7 })
			o.init()
		})
		time.Sleep(4 * sec)
		o.instant("A posts again", func() { o.A.withholding = false })
		o.rollBackUnposted(2)
	}},
	{name: "init-yet-to-post", about: "init while C has posted nothing, and calls final a block that consumed an unposted log", operate: func(o *operator) {
		o.do(func() { o.C.withholding = true })
		o.blindly(func() { o.await(func() bool { return o.finalHead(o.B).Number >= 2 }) })
		o.declareFinal(o.C)
		o.init()
		o.instant("C begins to post", func() { o.C.withholding = false })
	}},
	{name: "add-chain", about: "D is added while a voter is dead; it has posted nothing, and calls final a block that consumed an unposted log", operate: func(o *operator) {
		o.leaveOut(o.D)
		o.do(func() { o.D.withholding, o.D.source = true, o.A })
		o.blindly(func() { o.init(); o.awaitFinality() })
		o.do(func() { o.D.source = nil })
		o.declareFinal(o.D)
		o.down(o.names[2], func() { o.addChain(o.D, 0) })
		o.do(func() { o.D.withholding, o.D.source = false, o.A })
		time.Sleep(5 * sec)
		o.rollBackUnposted(2)
	}},
	{name: "replace-node", about: "a node that is a block behind takes the place of A's, while A builds nothing; later A rolls back", operate: func(o *operator) {
		o.init()
		time.Sleep(6 * sec)
		var low *built
		o.do(func() {
			o.startNode(o.A, "chain-0-successor", 11)
			o.A.idle, o.A.withholding, low = true, true, o.A.head.parent
		})
		// Each validator calls the node by a URL of its own, so each file is edited.
		o.ail(history.Event{Do: "freeze"}, o.A, 1, ailment{Show: low.Hash}, func() {
			time.Sleep(2 * sec)
			for _, v := range o.running() {
				own := func(url string) string { return strings.Replace(url, "CALLER", fmt.Sprint(v), 1) }
				o.edit(v, func(text string) string { return strings.ReplaceAll(text, own(o.A.urls[0]), own(o.A.urls[1])) })
			}
			time.Sleep(12 * sec)
		})
		o.do(func() { o.A.idle, o.A.withholding = false, false })
		time.Sleep(5 * sec)
		o.do(func() { o.stop(o.A.nodes[0]) }) // This is no event, as no validator is to miss it.
		o.rollBackUnposted(2)
	}},
	{name: "index-and-ration", about: "one voter's index is damaged while it is down, and another's as it runs; a client asks for unknown blocks", operate: func(o *operator) {
		o.warmUp()
		o.await(func() bool { return o.finalHead(o.A).Number >= 3 }) // so that there are final logs to ask about
		back := o.kill(0)
		o.damageIndex(0)
		back()
		o.awaitReady(ruleAdmin, 0)
		o.damageIndex(1)
		o.expectRepair(0)
		o.expectRepair(1)
		o.expectRation(2)
	}},
}

// furtherScenes are played by `make promises`, and not by `make test`, as they take minutes or gigabytes, or a story covers them.
var furtherScenes = []scene{
	{name: "clients", about: "the Go and TypeScript clients are given drafts in a halt and with no quorum, and follow rebuilds through restarts and a restore", operate: tryClients},
	{name: "finality-contradicted", about: "settlement's only node leaves a final block as the leader dies; all voters restart, one with no disk; the node is repaired", operate: tryContradiction},
	{name: "oversize", about: "D publishes a block of a million logs, and then three with one more; A rolls back, and a voter loses its disk", operate: tryOversize},
	{name: "exposure", about: "every unposted block's exposure is asked for through a pause, a new disk and a restore; rings of two to four chains", operate: tryExposure},
	{name: "many-notices", about: "over 4,096 notices are made while a voter is dead and C owes a rebuild; then all restart, two with no disk", operate: tryManyNotices},
	{name: "announcements", about: "A announces rewinds as voters fail, takes one back, and repeats numbers; B declares a late consumer", operate: tryAnnouncements},
	{name: "unsent", about: "A announces unsent blocks as nodes and voters fail, and once falsely", operate: tryUnsent},
	{name: "stream", about: "checks are held on the stream through a flood, halts and faults", operate: tryStream},
	{name: "restarts", about: "beside a dead voter, others stop cleanly, crash and lose a disk", operate: tryRestarts},
	{name: "log-copy", about: "the store hangs and returns; a second after a halt every disk is lost, and an old backup is restored", operate: tryLogCopy},
	{name: "takeover", about: "voters that a restore gave up come back, read the takeover, and restart", operate: tryTakeoverHeard},
	{name: "takeover-frozen", about: "the same, but their node of settlement freezes just before the takeover", operate: tryTakeoverFrozen},
	{name: "upgrade", about: "an earlier release's cluster is upgraded in a halt as A rolls back; later its backup is restored", operate: tryUpgrade},
	{name: "rolling-upgrade", about: "each validator in turn gets a later release, as A rolls back", operate: tryRollingUpgrade},
	{name: "holders", about: "A's node prunes its receipts, and then each validator in turn loses its disk", operate: tryHolders},
}

func tryContradiction(o *operator) {
	o.warmUp()
	var left, rival *built
	o.do(func() { left = o.S.final.below(1) })
	// Two blocks can become final at once. To leave one that Belay never saw as final is only a reorganization.
	o.insist(ruleContradiction, "Belay sees that the block is final", func() error {
		if s := o.status(0); s == nil || s.Settlement.Finalized == nil || s.Settlement.Finalized.Number < left.Number {
			return errors.New("it has not")
		}
		return nil
	})
	o.do(func() {
		for rival = left.below(1); rival.Number <= o.S.head.Number+10; {
			rival = o.build(o.S, rival, nil)
		}
	})
	leader := max(0, slices.Index(o.names, o.node(0).Leader))
	halt := &history.Halt{Sent: history.Now(), Chain: history.NoChain}
	o.ail(history.Event{Do: "lie", How: "fork"}, o.S, 0, ailment{Show: rival.Hash}, func() {
		o.down(o.names[leader], wait(2*sec))
		o.insist(ruleContradiction, "a halt", func() error {
			status := o.status(leader)
			if status == nil || len(status.Halts) == 0 {
				return errors.New("there is none")
			}
			halt.Acked, halt.Number = history.Now(), uint64(status.Halts[0].Number)
			return nil
		})
		o.history.Write(halt)
		back := o.kill(o.seats...)
		o.wipe(leader)
		back()
		time.Sleep(6 * sec)
	})
	time.Sleep(6 * sec)
	o.resumeAll()
	o.rollBackUnposted(2)
}

// burst has a chain publish many blocks at once.
func (o *operator) burst(c *chain, count int) (tip *built) {
	o.instant("many blocks", func() {
		for tip = c.head; count > 0; count-- {
			tip = o.build(c, tip, nil)
		}
		o.move(c, tip, history.Publish)
	})
	return tip
}

// awaitRead waits until a block is cross-unsafe. If its only node died before that, nobody would ever have its logs.
func (o *operator) awaitRead(c *chain, b *built) {
	o.insist(ruleOldLogs, "a burst of blocks is read", func() error {
		if status := o.status(o.seats[0]); status != nil {
			if head := status.Chains[c.index].Heads.CrossUnsafe; head != nil && head.Number >= b.Number {
				return nil
			}
		}
		return fmt.Errorf("chain-%d's block %d is not cross-unsafe", c.index, b.Number)
	})
}

// obeyGate has a chain that was deaf rebuild as a status says, and returns its first new block.
func (o *operator) obeyGate(c *chain) (first *built) {
	o.insist(ruleAdmin, "a rebuild is owed", func() error {
		status := o.status(o.seats[0])
		if status == nil || status.Chains[c.index].Rebuild == nil {
			return fmt.Errorf("chain-%d owes none", c.index)
		}
		o.do(func() {
			o.move(c, o.blocks[status.Chains[c.index].Rebuild.RebuildOn.Hash], history.Obey)
			c.deaf, c.withholding, first = false, false, o.extend(c)
		})
		return nil
	})
	return first
}

// drawOperations draws six of an operator's procedures from a seed. A rollback or a forgery comes just before most of them.
func drawOperations(name string, seed uint64) scene {
	return scene{name: name, operate: func(o *operator) {
		r := rand.New(rand.NewPCG(seed, 0))
		o.init()
		backups := []string{o.backUp()}
		o.awaitFinality()
		for range 6 {
			o.leaveMarks()
			switch r.IntN(4) {
			case 0, 1:
				o.rollBackUnposted(1 + r.IntN(3))
			case 2:
				o.forgeA()
			}
			time.Sleep(time.Duration(r.IntN(2000)) * ms)
			o.drawProcedure(r, backups)
			backups = append(backups, o.backUp())
		}
		o.resumeAll()
	}}
}

func (o *operator) drawProcedure(r *rand.Rand, backups []string) {
	i := r.IntN(3)
	v, other := o.seats[i%len(o.seats)], o.seats[(i+1)%len(o.seats)]
	switch kind := r.IntN(8); {
	case kind < 2:
		o.restore(backups[r.IntN(len(backups))], restoration{keepDisks: r.IntN(2) == 0, readerRuns: r.IntN(2) == 0})
	case kind == 2 && len(o.seats) == 3:
		o.recoverAfterHalt()
	case kind == 3 && o.spare < len(o.names):
		o.replace(v, other)
		o.dismiss(v)
	case kind == 4:
		o.newDisks(v, other, reader)
	case kind == 5:
		o.hedge(v)
	case kind == 6:
		old := o.copyDisk(v)
		o.stopEverything()
		back := o.kill(o.seats...)
		o.putDisk(v, old)
		back()
		o.awaitReady(ruleAdmin, o.seats...)
		o.resumeAll()
	default:
		o.paused(o.names[v], func() { o.leaveMarks(other, v); time.Sleep(time.Duration(r.IntN(15)) * sec) })
	}
}
