package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowValidatorsAreSentFewRepeats(t *testing.T) {
	r := router{validators: []*validator{{}, {}, {}}}
	l := new(requestKind)
	const requests = 10_000
	repeats := 0
	for n := range requests {
		order, atOnce := r.route(l, time.Now().Add(time.Duration(n)*time.Second))
		repeats += atOnce - 1
		for _, v := range order[1:] {
			if r.rate(v, false); r.payForHedge(l) {
				repeats++
			}
		}
	}
	if repeats < requests/20 || repeats > requests/8 {
		t.Errorf("%d requests were repeated %d times", requests, repeats)
	}
}

func TestADeadValidatorDoesNotTakeAllTheProbes(t *testing.T) {
	good, dead, stumbled := new(validator), new(validator), new(validator)
	r := router{validators: []*validator{good, dead, stumbled}}
	l := &requestKind{hedgeDebt: maxHedgeDebt / 2}
	r.rate(dead, false)
	r.rate(stumbled, false)
	for n := range 3 * hedgePrice {
		if order, atOnce := r.route(l, time.Now().Add(time.Duration(n+1)*time.Second)); atOnce == 2 && order[1] == stumbled {
			return
		}
	}
	t.Error("the validator that stumbled got no second chance")
}

// scripted is an errand whose attempts a test plays. An attempt reports whether it completes the errand.
type scripted struct {
	attempt          func(*validator) bool
	spent, completed bool
	attempts         int
	isRead           bool
}

func (s *scripted) prepare(v *validator) func() (bool, showing) {
	s.attempts++
	return func() (bool, showing) { return s.attempt(v), fit }
}
func (s *scripted) lastChance() bool           { return true }
func (s *scripted) affordable() bool           { return !s.spent }
func (s *scripted) absorb(completes bool) bool { s.completed = completes; return completes }

func (s *scripted) run(t *testing.T, before func(*Client, *validator)) {
	c, err := New([]string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, v := range c.validators {
		before(c, v)
	}
	lane := &c.checks
	if s.isRead {
		lane = &c.reads
	}
	if err := run(t.Context(), c, lane, s); err != nil {
		t.Fatal(err)
	}
}

func TestNoHedgeOverdrawsTheBudgetWhileAllAreSlow(t *testing.T) {
	s := scripted{spent: true, attempt: func(*validator) bool { time.Sleep(2 * unpaidPatience); return true }}
	if s.run(t, func(_ *Client, v *validator) { v.probeAt = time.Now().Add(time.Hour) }); s.attempts != 1 {
		t.Errorf("%d attempts were made", s.attempts)
	}
}

func TestAQuickReplyDoesNotCutTheWaitForASlowerKind(t *testing.T) {
	for isRead, before := range map[bool]func(*Client, *validator){
		false: func(_ *Client, v *validator) { v.noteReply(time.Minute); v.noteReply(time.Microsecond) },
		true: func(_ *Client, v *validator) {
			v.noteReply(time.Microsecond)
			v.heardAt.Store(new(time.Now().Add(time.Hour)))
		},
	} {
		s := scripted{attempt: secondIsSlowButSure, isRead: isRead}
		if s.run(t, before); !s.completed {
			t.Errorf("the answer of the validator that was sure was dropped; a read: %t", isRead)
		}
	}
}

func secondIsSlowButSure(v *validator) bool {
	time.Sleep(time.Duration(v.index) * time.Second)
	return v.index > 0
}

func TestTheFirstSlowAnswerIsWaitedFor(t *testing.T) {
	for _, paused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := scripted{attempt: secondIsSlowButSure}
			s.run(t, func(_ *Client, v *validator) {
				v.noteReply(time.Microsecond)
				v.pool = newPool(func(context.Context) (net.Conn, error) { return answerOnce(paused), nil })
			})
			if s.completed == paused {
				t.Errorf("the slow validator answers nothing else: %t; it was waited for: %t", paused, s.completed)
			}
		})
	}
}

// answerOnce returns a connection to a validator that answers one call at once, unless it is paused.
func answerOnce(paused bool) net.Conn {
	ours, theirs := net.Pipe()
	go func() {
		defer theirs.Close()
		if request, err := http.ReadRequest(bufio.NewReader(theirs)); err == nil && !paused {
			_, _ = io.Copy(io.Discard, request.Body)
			_, _ = io.WriteString(theirs, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 13\r\n\r\n{\"result\":{}}")
		}
		_, _ = io.Copy(io.Discard, theirs)
	}()
	return ours
}

// withDead is an errand whose attempts at the first validator fail at once.
type withDead struct{ scripted }

func (s *withDead) prepare(v *validator) func() (bool, showing) {
	if v.index == 0 {
		return func() (bool, showing) { return false, unreached }
	}
	return s.scripted.prepare(v)
}

// With the budget spent, a pass has only one attempt among validators that are all distrusted.
func TestADeadValidatorIsNotAskedInPlaceOfASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New([]string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		var missed atomic.Int32
		ask := func() {
			s := withDead{scripted{spent: true, attempt: func(*validator) bool { time.Sleep(2 * maxPatience); return true }}}
			if err := run(t.Context(), c, &c.checks, &s); err != nil || !s.completed {
				missed.Add(1)
			}
		}
		ask()
		var all sync.WaitGroup
		for range 100 {
			all.Go(ask)
			time.Sleep(10 * time.Millisecond)
		}
		if all.Wait(); missed.Load() > 0 {
			t.Errorf("%d passes ended without asking the validator that lives", missed.Load())
		}
	})
}
