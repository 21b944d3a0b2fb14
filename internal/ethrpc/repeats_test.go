package ethrpc

import (
	"context"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatsInVainAreRationedAndThoseThatWereNeededAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r repeats
		began := time.Now()
		for range 1000 {
			r.await(t.Context())
			r.refund()
		}
		for range spareRepeats {
			r.await(t.Context())
		}
		if waited := time.Since(began); waited != 0 {
			t.Errorf("those that were needed, and the spare ones, waited %v", waited)
		}
		for range 10 {
			r.await(t.Context())
		}
		if waited := time.Since(began); waited != 10*repeatSpacing {
			t.Errorf("ten more took %v", waited)
		}
		ctx, cancel := context.WithTimeout(t.Context(), repeatSpacing/2)
		defer cancel()
		if r.await(ctx) {
			t.Error("one was paid for that had not been earned")
		}
	})
}

func TestALateCallKeepsItsConnectionWhileOthersHaveBeenRepeatedInVain(t *testing.T) {
	for name, call := range map[string]func(*Node) (Header, error){
		"a poll, even after its timeout": func(n *Node) (Header, error) { return n.Poll(t.Context(), patience/4) },
		"a header":                       func(n *Node) (Header, error) { return n.HeaderAt(t.Context(), 0) },
	} {
		n := newNode(t)
		c := follow(t, "ws", n)
		node := c.Nodes().Nodes[0]
		c.limits.latePolls.fullAt, c.limits.lateReads.fullAt = time.Now().Add(time.Hour), time.Now().Add(time.Hour)
		eventually(t, func() bool { _, err := node.Head(t.Context()); return err == nil })
		eventually(t, func() bool { _, err := node.HeaderAt(t.Context(), 0); return err == nil })
		n.with(func() {
			n.tamper = func(_ string, reply []byte) []byte { time.Sleep(2 * patience); return reply }
		})
		connections := n.connections()
		if _, err := call(node); err != nil || n.connections() != connections {
			t.Errorf("%s ended with %v, after %d new connections", name, err, n.connections()-connections)
		}
	}
}

func (n *node) connections() (count int) {
	n.with(func() { count = len(n.sockets) })
	return count
}

func TestAPollThatWasLostIsRepeatedForNothing(t *testing.T) {
	n := newNode(t)
	n.server = httptest.NewUnstartedServer(n)
	nat := &forgetful{Listener: n.server.Listener}
	n.server.Listener = nat
	n.server.Start()
	t.Cleanup(n.server.Close)
	c := follow(t, "ws", n)
	node, budget := c.Nodes().Nodes[0], &c.limits.latePolls
	budget.fullAt = time.Now().Add(time.Hour)
	eventually(t, func() bool { _, err := node.Head(t.Context()); return err == nil })

	nat.epoch.Add(1)
	fullAt := time.Now().Add((spareRepeats - 1) * repeatSpacing)
	budget.fullAt = fullAt
	if _, err := node.Head(t.Context()); err != nil || budget.fullAt.After(fullAt) {
		t.Errorf("the poll ended with %v, and cost %v", err, budget.fullAt.Sub(fullAt))
	}
}

func TestANodeThatStaysSilentSpendsNoOtherNodesRepeats(t *testing.T) {
	for name, hasConnection := range map[string]bool{"on its last connection": true, "on a new one": false} {
		n := newNode(t)
		c := follow(t, "ws", n)
		node, spent := c.Nodes().Nodes[0], time.Now().Add(time.Hour)
		c.limits.latePolls.fullAt, c.limits.silentPolls.fullAt = spent, spent
		eventually(t, func() bool { _, err := node.Head(t.Context()); return err == nil })
		if node.heads.payer() != &c.limits.latePolls {
			t.Error("a node that has just answered counts as silent")
		}

		budget := &c.limits.silentPolls
		budget.mu.Lock()
		budget.fullAt = time.Time{}
		budget.mu.Unlock()
		if !hasConnection {
			node.heads.closeIdle()
		}
		polling, stop := context.WithCancel(t.Context())
		n.with(func() { n.tamper = func(string, []byte) []byte { return nil } })
		node.heads.unanswered.Store(new(time.Now().Add(-hangsAfter)))
		var polls sync.WaitGroup
		polls.Go(func() {
			for polling.Err() == nil {
				_, _ = node.Head(polling)
			}
		})
		t.Log("polling", name)
		eventually(t, func() bool {
			budget.mu.Lock()
			defer budget.mu.Unlock()
			return !budget.fullAt.IsZero()
		})
		stop()
		polls.Wait()
	}
}
