package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// drawFeatures has clients ask for routes, heads, transfers and acts, and call as each role, through 100 s of faults.
func drawFeatures(name string, seed uint64) scene {
	return scene{name: name, operate: func(o *operator) {
		o.warmUp()
		o.watchFeatures()
		o.callAsEachRole()
		dropped, notice := o.rollBackRecorded()
		o.failAround(newSchedule(seed, 100*sec))
		o.awaitReady(ruleAdmin, o.running()...)
		o.expectRemembered(dropped, notice)
		o.changeSecrets()
		o.expectNoQuorumReported()
	}}
}

// failAround has validators and nodes fail around rollbacks, forgeries, halts and levels of the route from A to B.
func (o *operator) failAround(s *schedule) {
	s.repeat(12*sec, func(r *rand.Rand, lasts func()) {
		defer o.awaitVoters() // An operator's call needs a quorum within 20 s.
		v := r.IntN(3)
		[]func(){
			func() { o.down(o.names[v], lasts) },
			func() { o.paused(o.names[v], lasts) },
			func() { o.paused(o.names[v], func() { o.paused(o.names[(v+1)%3], lasts) }) },
			func() { o.newDisks(v) },
			func() { o.allDown(lasts) },
		}[r.IntN(5)]()
	})
	s.failNodes(o.world)
	var halting sync.Mutex // Even a forger obeys a halt.
	s.repeat(10*sec, func(r *rand.Rand, _ func()) {
		if r.IntN(4) == 0 && halting.TryLock() {
			defer halting.Unlock()
			o.instant("forge", func() { o.extend(o.A, forge(o.D.posted.logs[0])) })
		} else {
			o.rollBackUnposted(1 + r.IntN(3))
		}
	})
	a := o.admin()
	defer a.Close()
	s.repeat(20*sec, func(r *rand.Rand, lasts func()) {
		if r.IntN(2) == 0 {
			halting.Lock()
			defer halting.Unlock()
			defer o.resume(a, o.halt(a))
		} else {
			o.setRoute(a, api.CrossSafe)
			defer o.setRoute(a, api.LocalUnsafe)
		}
		lasts()
	})
	s.Wait()
}

func (c *chain) chainID() message.ChainID { return message.ChainIDFromUint64(c.id()) }

// setRoute demands a level of the messages from A to B.
func (o *operator) setRoute(a *client.Admin, level api.Level) {
	d := o.call("set route", level.String(), func(ctx context.Context) error {
		return a.SetRoute(ctx, api.RouteRequest{From: o.A.chainID(), To: o.B.chainID(), MinLevel: level})
	})
	route := history.Route{From: o.A.index, To: o.B.index}
	o.history.Write(&history.SetRoute{Sent: d.Sent, Acked: d.Received, Route: route, MinLevel: level})
}

// result makes one public call, and notes its times in a deed. It returns nil if there is no result.
func result[T any](w *world, d *deed, method string, params ...any) *T {
	var r []reply[T]
	if r, d.Sent, d.Received = request[T](w, d.Validator, 3*sec, method, append([]any{}, params...)); len(r) != 1 {
		return nil
	}
	return r[0].Result
}

// watchFeatures also has the chains' nodes drop the blocks that they leave, so that only Belay's record has those.
func (o *operator) watchFeatures() {
	o.do(func() {
		for _, c := range o.chains {
			c.write(line{Drops: true})
		}
	})
	for _, v := range o.running() {
		o.every(100*ms, func() { o.readHeads(v) })
		o.every(100*ms, func() { o.readRoutes(v) })
		o.every(200*ms, func() { o.readHeadByLevel(v) })
		o.every(200*ms, func() {
			c, b := o.draw()
			o.readTransfer(v, c, b)
		})
		o.every(sec, func() { o.readUndone(v, 1+rand.N(max(1, o.latestNotice()))) })
	}
}

// readHeads records one subscription, until it ends.
func (o *operator) readHeads(v int) {
	d, pushed := deed{Do: sawHeads, Validator: v, Sent: history.Now()}, make(chan *api.HeadsUpdate)
	socket, err := rpc.Dial("ws://" + o.host(v) + ":9650")
	if err != nil {
		return
	}
	defer socket.Close()
	subscription, err := socket.Subscribe(context.Background(), "belay", pushed, "heads")
	for err == nil {
		select {
		case d.Heads = <-pushed:
		case err = <-subscription.Err():
			d.Heads = nil
		}
		d.Received = history.Now()
		o.write(d)
	}
}

func (o *operator) readHeadByLevel(v int) {
	d := deed{Do: sawHead, Validator: v, Level: api.Levels[rand.N(len(api.Levels))]}
	c, _ := o.draw()
	if report := result[api.BlockReport](o.world, &d, "belay_block", c.chainID(), d.Level); report != nil {
		d.Block = &report.Block
		o.write(d)
	}
}

func (o *operator) readRoutes(v int) {
	d := deed{Do: sawRoutes, Validator: v}
	if routes := result[[]api.RouteStatus](o.world, &d, "belay_routes"); routes != nil {
		d.Routes = *routes
		o.write(d)
	}
}

func (o *operator) readTransfer(v int, c *chain, b *built) *api.TransactionReport {
	d := deed{Do: sawTransfer, Validator: v}
	d.Transfer = result[api.TransactionReport](o.world, &d, "belay_transaction", c.chainID(), b.Hash)
	if d.Transfer != nil {
		o.write(d)
	}
	return d.Transfer
}

// readUndone joins all the pages for a notice. It returns nil if one is not served.
func (o *operator) readUndone(v int, notice uint64) *api.UndonePage {
	d := deed{Do: sawUndone, Validator: v, Number: notice, Undone: new(api.UndonePage)}
	for params := []any{hexutil.Uint64(notice)}; ; {
		page := result[api.UndonePage](o.world, &d, "belay_undone", params...)
		if page == nil {
			return nil
		}
		d.Undone.Blocks = append(d.Undone.Blocks, page.Blocks...)
		d.Undone.Incomplete = d.Undone.Incomplete || page.Incomplete
		if page.Next == nil {
			o.write(d)
			return d.Undone
		}
		params = append(params[:1], page.Next)
	}
}

// rollBackRecorded has A drop blocks that every validator has had time to record, as it has their dependents.
func (o *operator) rollBackRecorded() (dropped *built, notice uint64) {
	o.await(func() bool { return o.A.head.below(3).covers(o.A.posted) })
	o.standStill(true)
	defer o.standStill(false)
	time.Sleep(2 * sec)
	before := o.latestNotice()
	dropped = o.rollBack(2)
	notice = uint64(o.noticeAfter(before).Number)
	time.Sleep(2 * sec)
	return dropped, notice
}

func (o *operator) expectRemembered(dropped *built, notice uint64) {
	for _, v := range o.running() {
		o.insist(ruleRemembered, o.names[v]+" knows what was undone before the faults", func() error {
			if r := o.readTransfer(v, o.A, dropped); r == nil || r.Standing != api.RolledBack || r.Incomplete {
				return fmt.Errorf("of the transaction it says %+v", r)
			}
			if page := o.readUndone(v, notice); page == nil || page.Incomplete {
				return errors.New("its list is missing or incomplete")
			}
			return nil
		})
	}
	for n := range o.latestNotice() {
		before, failed, after := o.readUndone(0, n+1), o.runFor(0, "undone", fmt.Sprint(n+1)) != nil, o.readUndone(0, n+1)
		if before != nil && after != nil && before.Incomplete == after.Incomplete {
			o.expect(ruleRemembered, fmt.Sprint("belay undone ", n+1, " fails"), failed, after.Incomplete)
		}
	}
}

// timesLogged counts a text in a validator's log.
func (o *operator) timesLogged(v int, text string) int {
	return strings.Count(o.logOf(v), text)
}

func (o *operator) logOf(v int) string {
	return string(must(os.ReadFile(filepath.Join(o.dir, o.names[v]+".log"))))
}

func (o *operator) expectNoQuorumReported() {
	const trouble = `has begun" kind=no-quorum`
	before := o.timesLogged(0, trouble)
	back := o.kill(1, 2)
	time.Sleep(15 * sec)
	o.expect(ruleNoQuorum, "the survivor has logged it", o.timesLogged(0, trouble) > before, true)
	said, err := o.runTyping("", []string{"status", "--config", o.file(0)})
	namesBoth := strings.Contains(said, o.names[1]) && strings.Contains(said, o.names[2])
	o.expect(ruleNoQuorum, "belay status fails, and names the dead", err != nil && namesBoth, true)
	back()
}
