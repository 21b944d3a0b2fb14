package ethrpc

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/base/intake"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

const packetBytes, packetTime = 16 << 10, 4 * time.Millisecond

// thinLink carries one packet at a time, for its replies in turn.
type thinLink struct {
	turn    chan struct{}
	packets atomic.Int64
}

// overLink is a reply of some packets.
type overLink struct {
	ctx  context.Context
	link *thinLink
	left int
}

func (r *overLink) Read(p []byte) (int, error) {
	if r.left == 0 {
		return 0, io.EOF
	}
	r.link.turn <- struct{}{}
	defer func() { <-r.link.turn }()
	if !sleep.For(r.ctx, packetTime) {
		return 0, r.ctx.Err()
	}
	r.left--
	r.link.packets.Add(1)
	return len(p), nil
}

// Each read takes 8 s. The first node that one of them asks hangs.
func TestOnAFullLinkOnlyANodeThatHangsIsRaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, packets = 8, 250
		c := New(config.Chain{Nodes: []string{"http://a", "http://b", "http://c"}}, slog.New(slog.DiscardHandler))
		defer c.Close()
		link, progress := &thinLink{turn: make(chan struct{}, 1)}, make([]Progress, reads)
		var all sync.WaitGroup
		var hung atomic.Bool
		began := time.Now()
		for k := range reads {
			all.Go(func() {
				transfer := c.limits.Link.Begin()
				_, err := transferFromAny(WithProgress(t.Context(), &progress[k]), c, transfer, 0, 200*time.Millisecond,
					func(ctx context.Context, _ *Node, wait func(time.Duration)) (int64, error) {
						if k == 0 && !hung.Swap(true) {
							<-ctx.Done()
							return 0, ctx.Err()
						}
						f := c.newFlow(200*time.Millisecond, wait, func(int) {})
						defer f.end()
						reply := f.of(transfer.On(ctx, nil).Reader(&overLink{ctx, link, packets}))
						return io.CopyBuffer(struct{ io.Writer }{io.Discard}, reply, make([]byte, packetBytes))
					})
				if err != nil {
					t.Error(err)
				}
			})
		}
		for range 50 {
			if time.Sleep(100 * time.Millisecond); time.Since(began) > time.Second && progress[1].Overdue(0) {
				t.Error("a read that gets its share is overdue, and would go to another validator")
			}
		}
		all.Wait()
		if carried := link.packets.Load(); carried > reads*packets*11/10 || time.Since(began) > reads*packets*packetTime*12/10 {
			t.Errorf("%d packets were needed, and %d carried in %v", reads*packets, carried, time.Since(began))
		}
	})
}

func TestTheNodesAreNotAskedBesideAnAgentThatOnlySharesAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := NewLimits(config.Tuning{}, 0)
		var blocks []*besideAgent
		var replies []*intake.Reply
		for range 4 {
			b := &besideAgent{limits: limits, transfer: limits.Link.Begin()}
			blocks, replies = append(blocks, b), append(replies, b.transfer.On(t.Context(), nil))
		}
		given := 0
		for began := time.Now(); time.Since(began) < 3*crowdedAgentWait; time.Sleep(packetTime) {
			for k, b := range blocks {
				if replies[k].Count(packetBytes); time.Since(began) > minAgentWait && !b.given && b.ask() {
					given++
				}
			}
		}
		if given != 1 {
			t.Errorf("they are asked for %d blocks, and not just in the spare race", given)
		}
	})
}

func TestAnAgentWhoseStatusIsLateIsPassedOverOnlyIfTheLinkHasRoom(t *testing.T) {
	w := newWithAgent(t, func(*withAgent, http.ResponseWriter, *http.Request) {})
	ctx, cancel := context.WithDeadline(t.Context(), time.Unix(1, 0))
	defer cancel()
	if w.Agent().Check(ctx); w.mayServe(w.Agent()) {
		t.Error("on an idle link it is asked")
	}
	synctest.Test(t, func(t *testing.T) {
		c := &Chain{limits: NewLimits(config.Tuning{}, 0)}
		for reply := c.limits.Link.Begin().On(t.Context(), nil); !c.limits.Link.State().Narrow(); time.Sleep(packetTime) {
			reply.Count(packetBytes)
		}
		if !c.mayServe(w.Agent()) {
			t.Error("on a narrow link it is passed over")
		}
	})
}

func TestABlockIsReadAgainFromTheAgentIfItIsRecentAndNotForAClient(t *testing.T) {
	w := newWithAgent(t, func(w *withAgent, reply http.ResponseWriter, _ *http.Request) { reply.Write(w.frames) })
	read := func(ctx context.Context, head uint64) {
		w.Nodes().Nodes[0].lastHead.Store(&decodedHead{header: Header{Number: head}})
		if logs, err := (Rereader{w.Chain}).Logs(ctx, w.header); err != nil || len(logs.Hashes) != len(w.logs.Hashes) {
			t.Fatal(logs, err)
		}
	}
	read(t.Context(), w.header.Number+recentBlocks)
	if read(ForClient(t.Context()), w.header.Number); w.asked.Load() > 0 {
		t.Error("the agent is asked for an old block, or for a client")
	}
	w.node.Hold(chaintest.Receipts)
	read(t.Context(), w.header.Number)
}

// readUnlessItTrails reads a reply as a connection does.
type readUnlessItTrails struct {
	io.Reader
	reply *intake.Reply
}

func (r readUnlessItTrails) Read(p []byte) (int, error) {
	if err := r.reply.Err(); err != nil {
		return 0, err
	}
	return r.reply.Reader(r.Reader).Read(p)
}

// All three nodes are asked before the link has shown that it is full.
func TestARaceOnAFullLinkEndsUnlessItsLeaderFails(t *testing.T) {
	for _, leaderFails := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const packets = 2500
			c := New(config.Chain{Nodes: []string{"http://a", "http://b", "http://c"}}, slog.New(slog.DiscardHandler))
			defer c.Close()
			link, transfer := &thinLink{turn: make(chan struct{}, 1)}, c.limits.Link.Begin()
			polling, stop := context.WithCancel(t.Context())
			defer stop()
			go func() {
				for sleep.For(polling, 50*time.Millisecond) {
					c.limits.Link.NoteCall(3 * packetTime)
				}
			}()
			var ended atomic.Int64
			_, err := transferFromAny(t.Context(), c, transfer, 0, packetTime, func(ctx context.Context, _ *Node, _ func(time.Duration)) (int64, error) {
				reply := transfer.On(ctx, nil)
				defer reply.End()
				n, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, readUnlessItTrails{&overLink{ctx, link, packets}, reply}, make([]byte, packetBytes))
				if err == nil && ended.Add(1) == 1 && leaderFails {
					err = errFalse
				}
				return n, err
			})
			if carried, needed := link.packets.Load(), packets*ended.Load(); err != nil || carried > needed*12/10 {
				t.Errorf("%d packets were needed, and %d carried: %v", needed, carried, err)
			}
		})
	}
}

func TestALateCallTellsTheLinksDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(config.Chain{Nodes: []string{"http://a"}}, slog.New(slog.DiscardHandler))
		defer c.Close()
		c.Nodes().Nodes[0].heads.noteTime(100 * time.Millisecond)
		c.Nodes().Nodes[0].heads.noteTime(400 * time.Millisecond)
		if time.Sleep(100 * time.Millisecond); c.limits.Link.Delay() != 300*time.Millisecond {
			t.Errorf("it is %v", c.limits.Link.Delay())
		}
	})
}

func TestAReadIsArrivingOnlyWhileItsBytesCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(config.Chain{Nodes: []string{"http://a"}}, slog.New(slog.DiscardHandler))
		defer c.Close()
		var progress Progress
		want := func(arriving bool, when string) {
			if progress.IsArriving() != arriving {
				t.Errorf("%s, that it is arriving is %v", when, !arriving)
			}
		}
		want(false, "before the read")
		transfer := c.limits.Link.Begin()
		_, _ = transferFromAny(WithProgress(t.Context(), &progress), c, transfer, 0, time.Minute,
			func(ctx context.Context, _ *Node, _ func(time.Duration)) (int, error) {
				want(false, "before its first byte")
				transfer.On(ctx, nil).Count(packetBytes)
				time.Sleep(100 * time.Millisecond)
				want(true, "just after a packet")
				time.Sleep(time.Second)
				want(false, "a second later")
				return 0, nil
			})
	})
}
