package sched

import (
	"slices"
	"unsafe"
)

// Channels stay real, and hold their own values. But no goroutine ever blocks on one: it waits here, and
// each operation on a channel then tries the cases that are waiting for that channel.
var waiting = map[unsafe.Pointer]*waiter{}

// waiter links the cases that wait for one channel.
type waiter struct {
	channel unsafe.Pointer
	task    *task
	index   int
	next    *waiter
}

// Case is a case of a select statement.
type Case interface {
	// try does the operation, if that needs no wait.
	try() bool
	link() *waiter
}

func (w *waiter) link() *waiter { return w }

// Receiving is a case that receives.
type Receiving[T any] struct {
	waiter
	from  <-chan T
	Value T
	Open  bool
}

type sending[T any] struct {
	waiter
	to    chan<- T
	value T
}

// From returns the case that receives from a channel.
func From[T any](c <-chan T) *Receiving[T] {
	return &Receiving[T]{waiter: waiter{channel: *(*unsafe.Pointer)(unsafe.Pointer(&c))}, from: c}
}

// To returns the case that sends to a channel.
func To[T any](c chan<- T, value T) Case {
	return &sending[T]{waiter: waiter{channel: *(*unsafe.Pointer)(unsafe.Pointer(&c))}, to: c, value: value}
}

func (r *Receiving[T]) try() bool {
	select {
	case r.Value, r.Open = <-r.from:
		return true
	default:
	}
	if s, found := partner[*sending[T]](&r.waiter, cap(r.from)); found {
		r.Value, r.Open = s.value, true
		return true
	}
	return false
}

func (s *sending[T]) try() bool {
	select {
	case s.to <- s.value:
		return true
	default:
	}
	if r, found := partner[*Receiving[T]](&s.waiter, cap(s.to)); found {
		r.Value, r.Open = s.value, true
		return true
	}
	return false
}

// partner wakes a goroutine that waits at the other end of a channel with no buffer, and returns its case.
func partner[C Case](of *waiter, capacity int) (other C, found bool) {
	if capacity > 0 || of.task != nil || of.channel == nil {
		return other, false
	}
	for w := waiting[of.channel]; w != nil; w = w.next {
		if other, found = w.task.cases[w.index].(C); found {
			w.choose()
			break
		}
	}
	return other, found
}

func (w *waiter) choose() {
	w.task.chosen = w.index
	w.task.stopWaiting()
	w.task.wake()
}

// notify tries the cases that wait for a channel, longest waiting first.
func notify(channel unsafe.Pointer) {
	for w := waiting[channel]; w != nil && w.task.cases[w.index].try(); w = waiting[channel] {
		w.choose()
	}
}

// Select is the select statement. It returns the index of the case taken, or -1 for the default.
func Select(hasDefault bool, cases ...Case) int {
	current.step()
	first := 0
	if len(cases) > 1 {
		first = random.IntN(len(cases))
	}
	for k := range cases {
		if k = (first + k) % len(cases); cases[k].try() {
			notify(cases[k].link().channel)
			return k
		}
	}
	if hasDefault {
		return -1
	}
	t := running
	if !t.process.dead {
		t.startWaiting(cases)
		t.yield(struct{}{})
	}
	if t.process.dead {
		panic(killed{})
	}
	return t.chosen
}

func (t *task) startWaiting(cases []Case) {
	t.cases = append(t.cases[:0], cases...)
	for k, c := range cases {
		w := c.link()
		if w.task, w.index = t, k; w.channel == nil {
			continue
		}
		last := waiting[w.channel]
		if last == nil {
			waiting[w.channel] = w
			continue
		}
		for last.next != nil {
			last = last.next
		}
		last.next = w
	}
}

func (t *task) stopWaiting() {
	for _, c := range t.cases {
		switch w := c.link(); {
		case w.channel == nil:
		case waiting[w.channel] != w:
			before := waiting[w.channel]
			for before.next != w {
				before = before.next
			}
			before.next = w.next
		case w.next == nil:
			delete(waiting, w.channel)
		default:
			waiting[w.channel] = w.next
		}
	}
	t.cases = slices.Delete(t.cases, 0, len(t.cases))
}

// Send is the send statement.
func Send[T any](c chan<- T, value T) { Select(false, To(c, value)) }

// Receive is the receive operator.
func Receive[T any](c <-chan T) T {
	value, _ := ReceiveOpen(c)
	return value
}

// ReceiveOpen is the receive operator with two results.
func ReceiveOpen[T any](c <-chan T) (value T, open bool) {
	r := From(c)
	Select(false, r)
	return r.Value, r.Open
}

// Close is close.
func Close[T any](c chan<- T) {
	close(c)
	notify(*(*unsafe.Pointer)(unsafe.Pointer(&c)))
}
