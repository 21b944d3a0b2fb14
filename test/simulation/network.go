package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// stallTimeout is when a connection that carries nothing is given up.
const stallTimeout = 5 * time.Second

const messageHeaderBytes = 80

var (
	errRefused = errors.New("connection refused")
	errStalled = errors.New("the connection has stalled")
)

// weather is the state of all links. Between validators it is worse than any stream's: messages are repeated and overtaken.
type weather struct {
	maxDelay       time.Duration
	lost, repeated float64
}

var calm = weather{maxDelay: ms}

func (m *machine) delay() time.Duration {
	return m.between(m.weather.maxDelay/10, m.weather.maxDelay) + m.linkDelay
}

func (m *machine) reaches(other *machine) bool { return m.cutTo[other] == 0 }

func (m *machine) Listen(requests http.Handler, messages func(peer.Channel) *peer.Handler) {
	m.requests, m.messages = requests, messages
}

func (m *machine) Send(name string, c peer.Channel, message []byte) {
	to := m.machineNamed(name)
	if !sched.Alive() || to.process == nil {
		return
	} else if !m.reaches(to) || m.random.Float64() < m.weather.lost {
		m.droppedAt[to] = now()
		return
	}
	deliver := func() {
		if handler := to.handler(c); handler != nil {
			handler.Receive(m.name, message)
		}
	}
	receiver, conn := to.process, m.streamTo(to, c)
	if len(conn.parcels) >= mostUnsent {
		m.droppedAt[to] = now()
		return
	}
	conn.send(len(message)+messageHeaderBytes, func() {
		if receiver.After(m.delay()+to.linkDelay, deliver); m.random.Float64() < m.weather.repeated {
			receiver.After(m.between(0, 3*time.Second), deliver)
		}
	})
}

// stream names the connection that carries a channel's messages to a process.
type stream struct {
	to      *sched.Process
	channel peer.Channel
}

func (m *machine) streamTo(to *machine, c peer.Channel) *connection {
	sender, key := m.process, stream{to.process, c}
	if m.streams[key] == nil {
		open := func() bool { return m.process == sender && to.process == key.to }
		m.streams[key] = &connection{from: &m.out, to: &to.in, open: open}
	}
	return m.streams[key]
}

func (m *machine) handler(c peer.Channel) *peer.Handler {
	if m.messages == nil {
		return nil
	}
	return m.messages(c)
}

// closeStreams tells the others that a process has ended.
func (m *machine) closeStreams() {
	for _, other := range m.machines {
		if other == m || other.process == nil || !m.reaches(other) {
			continue
		}
		other.process.After(m.delay(), func() {
			for _, c := range []peer.Channel{peer.Election, peer.Health} {
				if handler := other.handler(c); handler != nil {
					handler.Closed(m.name)
				}
			}
		})
	}
}

// RoundTrip carries a request to another validator.
func (m *machine) RoundTrip(request *http.Request) (*http.Response, error) {
	to, response := m.machineNamed(request.URL.Host), httptest.NewRecorder()
	if request = request.WithContext(request.Context()); request.Body == nil {
		request.Body = http.NoBody
	}
	var refused error
	load := cargo{far: to, request: int(max(request.ContentLength, 0)), reply: func() int { return response.Body.Len() }}
	err := m.exchange(request.Context(), never, load, func() bool { return m.reaches(to) && to.reaches(m) }, func(reply func()) {
		if to.requests == nil {
			refused = errRefused
			reply()
			return
		}
		to.process.Go(func() {
			to.requests.ServeHTTP(response, request.WithContext(context.Background()))
			reply()
		})
	})
	if err = errors.Join(err, refused); err != nil {
		return nil, err
	}
	return response.Result(), nil
}

// cargo is what an exchange carries, beyond smallBytes each way. The zero cargo is a node's small reply.
type cargo struct {
	// far is nil for a node.
	far     *machine
	request int
	reply   func() int
	// arrived, unless nil, is told of the bytes that a narrow link brings, by the goroutine that waits for them.
	arrived func(bytes int)
}

// connections returns those of an exchange.
func (c cargo) connections(near *machine, open func() bool, moved func(int)) (there, back *connection) {
	there, back = &connection{from: &near.out, open: open, moved: moved}, &connection{to: &near.in, open: open, moved: moved}
	if c.far != nil {
		there.to, back.from = &c.far.in, &c.far.out
	}
	return there, back
}

func (c cargo) replyBytes() int {
	if c.reply == nil {
		return smallBytes
	}
	return smallBytes + c.reply()
}

// exchange waits while a request goes out, is served, and its reply comes back. Either may be lost, and the request is then sent again after a time, or never.
func (m *machine) exchange(ctx context.Context, again time.Duration, load cargo, connected func() bool, serve func(reply func())) error {
	if !sched.Alive() || ctx.Err() != nil {
		return context.Canceled
	}
	process, replied, over := m.process, make(chan struct{}), false
	defer func() { over = true }()
	moved, untold := make(chan struct{}, 1), 0
	there, back := load.connections(m, func() bool { return !over }, func(bytes int) {
		untold += bytes
		process.After(0, func() { sched.Select(true, sched.To(moved, struct{}{})) })
	})
	var send func()
	passes := func() bool {
		if m.random.Float64() < m.weather.lost/10 {
			m.lostAt = now()
		} else if connected() {
			return true
		}
		if again != never {
			process.After(again, send)
		}
		return false
	}
	reply := func() {
		if passes() {
			back.send(load.replyBytes(), func() { process.After(m.delay(), func() { sched.Close(replied) }) })
		}
	}
	send = func() {
		if over || !passes() {
			return
		}
		there.send(smallBytes+load.request, func() { sched.At(m.delay(), func() { serve(reply) }) })
	}
	send()
	stalled := sched.NewTimer(stallTimeout)
	defer stalled.Stop()
	for {
		switch sched.Select(false, sched.From(replied), sched.From(ctx.Done()), sched.From(stalled.C), sched.From(moved)) {
		case 0:
			return nil
		case 1:
			return ctx.Err()
		case 2:
			return errStalled
		}
		if stalled.Reset(stallTimeout); load.arrived != nil {
			load.arrived(untold)
		}
		untold = 0
	}
}
