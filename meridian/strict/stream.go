package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A streamer sends one validator checks on the check stream. It shares only the format with the project's client.
type streamer struct {
	*world
	validator int
	header    http.Header
	idle      chan *stream
}

type stream struct {
	*websocket.Conn
	nextID uint64
}

// An exchange is some frames of checks that are sent without waiting, and what became of them.
type exchange struct {
	questions        []question
	firstID, time    uint64
	sent             []atomic.Int64 // by frame
	held, answered   []bool
	left, overloaded int
}

const checksPerFrame = 200

var (
	errResult = errors.New("a check got a result that it was not owed")
	// errNoStream comes from de916af3, before an upgrade.
	errNoStream = errors.New("the validator offers no check stream")
)

func (w *world) newStreamer(v int, key string) *streamer {
	s := &streamer{world: w, validator: v, header: http.Header{}, idle: make(chan *stream, 4)}
	if key != "" {
		s.header.Set("Authorization", "Bearer "+key)
	}
	return s
}

func (s *streamer) take(ctx context.Context) (*stream, error) {
	select {
	case c := <-s.idle:
		return c, nil
	default:
	}
	options := &websocket.DialOptions{Subprotocols: []string{checkstream.Protocol}, HTTPHeader: s.header}
	conn, _, err := websocket.Dial(ctx, "ws://"+s.host(s.validator)+":9650", options) //nolint:bodyclose // Dial does.
	if err == nil && conn.Subprotocol() != checkstream.Protocol {
		return nil, errors.Join(errNoStream, conn.CloseNow())
	}
	return &stream{Conn: conn}, err
}

func (s *streamer) release(c *stream, failure error) {
	if failure == nil {
		select {
		case s.idle <- c:
			return
		default:
		}
	}
	_ = c.CloseNow() // It may be closed already.
}

// send records every result of some checks, and counts those that were overloaded. It fails unless each got just one
// answer. A validator that breaks the format ends the scene.
func (s *streamer) send(timeout time.Duration, questions []question) (overloaded int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	c, err := s.take(ctx)
	if err != nil {
		return 0, err
	}
	c.SetReadLimit(checkstream.MaxFrameBytes)
	count := len(questions)
	e := &exchange{
		questions: questions, firstID: c.nextID, time: uint64(time.Now().Unix()), left: count,
		sent: make([]atomic.Int64, count/checksPerFrame+1), held: make([]bool, count), answered: make([]bool, count),
	}
	c.nextID += uint64(count)
	written := make(chan error, 1)
	go func() { written <- s.write(ctx, c, e) }()
	if err = s.read(ctx, c, e); errors.Is(err, errResult) || errors.Is(err, checkstream.ErrBadFrame) {
		panic(err)
	}
	err = errors.Join(err, <-written)
	s.release(c, err)
	return e.overloaded, err
}

func (s *streamer) write(ctx context.Context, c *stream, e *exchange) error {
	for first := 0; first < len(e.questions); first += checksPerFrame {
		questions := e.questions[first:min(first+checksPerFrame, len(e.questions))]
		span := checkstream.Span{FirstID: e.firstID + uint64(first), Count: len(questions)}
		frame := checkstream.AppendHeader(nil, checkstream.Header{Span: span})
		for _, q := range questions {
			frame = checkstream.AppendCheck(frame, s.checkOf(q, e.time))
		}
		e.sent[first/checksPerFrame].Store(int64(history.Now()))
		if err := c.Write(ctx, websocket.MessageBinary, frame); err != nil {
			return err
		}
	}
	return nil
}

func (s *streamer) read(ctx context.Context, c *stream, e *exchange) error {
	for e.left > 0 {
		_, frame, err := c.Read(ctx)
		if err != nil {
			return err
		}
		received := history.Now()
		results, err := resultsIn(frame)
		if err != nil {
			return err
		}
		for _, result := range results {
			i := result.ID - e.firstID
			if i >= uint64(len(e.questions)) || e.answered[i] || result.Error != nil {
				return fmt.Errorf("%w: %+v", errResult, result)
			}
			if result.Held && (e.held[i] || e.questions[i].wait == 0) {
				return fmt.Errorf("%w: %+v", errResult, result)
			}
			if e.held[i], e.answered[i] = result.Held, !result.Held; e.answered[i] {
				e.left--
			}
			if result.Answer.Reason == api.ReasonOverloaded {
				e.overloaded++
			}
			attempt := history.Attempt{Validator: s.validator, Received: received, Answer: result.Answer}
			attempt.Sent = moment(e.sent[i/checksPerFrame].Load())
			s.record(e.questions[i], e.time, attempt)
		}
	}
	return nil
}

func resultsIn(frame []byte) (results []checkstream.Result, err error) {
	r, kind := checkstream.Open(frame)
	for kind == checkstream.Results && r.More() {
		results = append(results, r.Result())
	}
	if kind == checkstream.Overloaded {
		span, refusal := r.Span(), api.Answer{Verdict: api.Retry, Reason: api.ReasonOverloaded}
		for i := range span.Count {
			results = append(results, checkstream.Result{ID: span.ID(i), Answer: refusal})
		}
	}
	return results, r.End()
}

// repeatDuring calls a function again and again beside a stretch of a scene.
func repeatDuring(again, meanwhile func()) {
	var over atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !over.Load() {
			again()
		}
	})
	defer group.Wait()
	defer over.Store(true)
	meanwhile()
}

// holdChecks keeps checks with a wait at every validator, whatever befalls those.
func (o *operator) holdChecks() {
	for _, v := range o.running() {
		s := o.newStreamer(v, "")
		o.every(300*ms, func() {
			questions := o.drawQuestions(50)
			for i := range questions {
				questions[i].wait = sec
			}
			go s.send(3*sec, questions) //nolint:errcheck // A fault may drop checks.
		})
	}
}

// flood has a stranger send a healthy voter all that it can, while a sequencer asks the same voter with its key.
func (o *operator) flood(meanwhile func()) {
	stranger, sequencer := o.newStreamer(0, ""), o.newStreamer(0, o.keyFor(o.B))
	repeatDuring(func() {
		refused, err := stranger.send(20*sec, slices.Repeat(o.drawQuestions(500), 200))
		o.expect(ruleStream, fmt.Sprint("a flood is answered, with ", refused, " checks refused"), err, nil)
		time.Sleep(200 * ms)
	}, func() {
		repeatDuring(func() {
			overloaded, err := sequencer.send(2*sec, o.drawQuestions(20))
			o.expect(ruleOverload, "a sequencer's checks in a flood", fmt.Sprint(overloaded, err), fmt.Sprint(0, nil))
			time.Sleep(50 * ms)
		}, meanwhile)
	})
}

func tryStream(o *operator) {
	o.warmUp()
	o.holdChecks()
	incident := func() {
		o.rollBackUnposted(2)
		time.Sleep(2 * sec)
		o.stopEverything()
		time.Sleep(2 * sec)
		o.resumeAll()
	}
	o.flood(func() {
		incident()
		sent := time.Now()
		o.stopEverything()
		o.expect(ruleOverload, fmt.Sprint("a halt in a flood took ", time.Since(sent)), time.Since(sent) < 2*sec, true)
		o.resumeAll()
	})
	o.paused(o.names[1], incident)
	o.down(o.names[2], incident)
	o.paused(o.names[1], func() { o.paused(o.names[2], wait(3*sec)) })
	o.paused(o.A.nodes[0], wait(4*sec))
	o.cut(o.S, []int{0}, incident)
}
