package sched

import "context"

// WaitGroup is [sync.WaitGroup].
type WaitGroup struct {
	count int
	done  chan struct{}
}

func (g *WaitGroup) Add(n int) {
	if g.count += n; g.count == 0 && g.done != nil {
		Close(g.done)
		g.done = nil
	}
}

func (g *WaitGroup) Done() { g.Add(-1) }

func (g *WaitGroup) Go(f func()) {
	g.Add(1)
	Go(func() { defer g.Done(); f() })
}

func (g *WaitGroup) Wait() {
	if g.count > 0 {
		if g.done == nil {
			g.done = make(chan struct{})
		}
		Receive(g.done)
	}
}

// Group is errgroup's.
type Group struct {
	tasks  WaitGroup
	err    error
	cancel context.CancelCauseFunc
	slots  chan struct{}
}

// GroupWithContext is errgroup.WithContext.
func GroupWithContext(parent context.Context) (*Group, context.Context) {
	ctx, cancel := WithCancelCause(parent)
	return &Group{cancel: cancel}, ctx
}

func (g *Group) SetLimit(n int) { g.slots = make(chan struct{}, n) }

func (g *Group) Go(f func() error) {
	if g.slots != nil {
		Send(g.slots, struct{}{})
	}
	g.tasks.Go(func() {
		if g.slots != nil {
			defer Receive(g.slots)
		}
		if err := f(); err != nil && g.err == nil {
			if g.err = err; g.cancel != nil {
				g.cancel(err)
			}
		}
	})
}

func (g *Group) Wait() error {
	if g.tasks.Wait(); g.cancel != nil {
		g.cancel(g.err)
	}
	return g.err
}

// Mutex is [sync.Mutex] and [sync.RWMutex]. One is ever found locked only if its holder is waiting for something.
type Mutex struct {
	writing bool
	readers int
	freed   chan struct{}
}

func (m *Mutex) Lock() {
	for !m.TryLock() {
		m.wait()
	}
}

func (m *Mutex) TryLock() bool {
	free := !m.writing && m.readers == 0
	m.writing = m.writing || free
	return free
}

func (m *Mutex) Unlock() { m.writing = false; m.free() }

func (m *Mutex) RLock() {
	for m.writing {
		m.wait()
	}
	m.readers++
}

func (m *Mutex) RUnlock() { m.readers--; m.free() }

func (m *Mutex) wait() {
	if m.freed == nil {
		m.freed = make(chan struct{})
	}
	Receive(m.freed)
}

func (m *Mutex) free() {
	if m.freed != nil {
		Close(m.freed)
		m.freed = nil
	}
}
