package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/check"
)

const (
	// maxRejected is how many malformed checks' results may wait to leave with other results.
	maxRejected = 64
	// headerBytes is more than a frame has before its checks.
	headerBytes = 32
	// freeResultBytes of a stream's buffers count as part of its connection.
	freeResultBytes = 16 << 10
	// decodedBytesPerByte bounds what a byte of a frame takes while it is decoded, beside its batch.
	decodedBytesPerByte = 6
	// rejectedBytes covers a malformed check's result, in a list that may be half empty, and in a frame.
	rejectedBytes = 512
)

var errNoLevel = malformed("a check needs a known minimum level")

// checkStream is a WebSocket that speaks [checkstream.Protocol]. One goroutine reads its frames into a queue.
// Another decides them, and writes the results. Each works in its own turn, on the client's account.
type checkStream struct {
	*session
	account *admit.Account
	// key is nil if the client has none.
	key   *keyholder
	queue check.Queue
	// sequencer is set if the client has a chain's key. Its checks wait, however many a block has.
	sequencer bool
	// nextID is the ID that the next frame must begin with, and opening is room for its first bytes. Only the reader uses them.
	nextID  uint64
	opening [headerBytes]byte
	shedding

	// pending guards what the reader leaves for the writer.
	pending sync.Mutex
	// rejected has results for malformed checks, which never enter the queue.
	rejected []checkstream.Result
	// arrivals has the frames in the queue that have had no result, oldest first.
	arrivals []arrival
}

type arrival struct {
	firstID uint64
	at      time.Time
}

// serveChecks reads frames until the connection fails, or the client breaks the format.
func (c *session) serveChecks() {
	account, key := c.server.accountOf(c.caller)
	s := &checkStream{session: c, account: account, key: key, sequencer: c.server.isSequencer(key)}
	client := c.server.clientOf(account, key)
	s.queue.Open(c.server.backend, client)
	readerStopped := make(chan struct{})
	defer close(readerStopped)
	c.running.Go(func() {
		s.writeResults(client.Keyed)
		c.end()
		<-readerStopped
		s.queue.Close()
	})
	var err error
	for err == nil {
		err = s.readFrame()
	}
	if errors.Is(err, checkstream.ErrBadFrame) {
		admit.Pause(c.ctx)
		_ = c.conn.Close(websocket.StatusProtocolError, err.Error())
	}
}

var errAccountChanged = errors.New("the stream's key has come into force, or has been revoked")

func (s *checkStream) readFrame() error {
	kind, body, err := s.conn.Reader(unwatched)
	if err != nil {
		return err
	}
	if kind != websocket.MessageBinary {
		return checkstream.ErrBadFrame
	}
	s.slowRead.Reset(s.server.transferTimeout)
	defer s.slowRead.Stop()
	opening, rest, err := s.readOpening(body)
	if err != nil {
		return err
	}
	if frame, kind := checkstream.Open(opening); kind == checkstream.Checks {
		span := frame.Header().Span
		if span.Count == 0 || span.FirstID != s.nextID {
			return checkstream.ErrBadFrame
		}
		s.nextID = span.ID(span.Count)
		if s.sheds(span) {
			s.refuseSoon(span)
			return discard(rest)
		}
	}
	x := s.server.newExchange(s.caller)
	defer func() {
		s.caller.brief = x.isSmall() // The next frame is probably like this one, so it draws on the pool that this returns to.
		x.release()
	}()
	if x.account != s.account {
		return errAccountChanged // The client connects again, and gets a queue on the right account.
	}
	if err := x.readFrame(opening, rest); err != nil {
		return err
	}
	s.slowRead.Stop()
	return s.handle(x)
}

// readOpening returns a frame's first bytes, which have its header if it has one, and a reader of the rest.
func (s *checkStream) readOpening(body io.Reader) (opening []byte, rest io.Reader, err error) {
	for length := 0; length < len(s.opening); {
		n, err := body.Read(s.opening[length:])
		if length += n; err == io.EOF { //nolint:errorlint // One that is wrapped means that the connection has ended.
			return s.opening[:length], http.NoBody, nil
		} else if err != nil {
			return nil, nil, err
		}
	}
	return s.opening[:], body, nil
}

// readFrame takes in the body. If there is no memory for it, the exchange is refused, and keeps only the opening.
func (x *exchange) readFrame(opening []byte, rest io.Reader) error {
	x.body = append(x.body, opening...)
	if err := x.read(rest); !errors.Is(err, errOverloaded) {
		return err
	}
	x.dropBuffers()
	x.memory.Resize(0)
	x.body, x.refused = slices.Clone(opening), true
	return discard(rest)
}

func (s *checkStream) handle(x *exchange) error {
	switch frame, kind := checkstream.Open(x.body); {
	case kind == checkstream.Checks:
		return s.take(x, &frame)
	case kind == checkstream.Ping && frame.End() == nil:
		s.write(s.ctx, checkstream.AppendPong(nil, s.server.recentNode().Ready))
		return nil
	}
	return checkstream.ErrBadFrame
}

// take submits a frame's checks, or refuses them all.
func (s *checkStream) take(x *exchange, frame *checkstream.Reader) error {
	header, began := frame.Header(), time.Now()
	x.turn = admit.Hold(s.ctx)
	var batch *check.Batch
	if !x.refused && x.cover(decodedBytesPerByte*len(x.body)+header.Count*rejectedBytes) {
		batch = check.NewBatch(x.account, header.Count, frame.MostMessages())
	}
	if batch == nil {
		s.refuse(s.ctx, header.Span)
		return nil
	}
	rejected, err := x.decodeFrame(frame, header, batch)
	if err != nil || len(batch.Questions) == 0 {
		batch.Free()
		batch = nil
	}
	if err != nil {
		return err
	}
	var urgent checkstream.ResultWriter
	s.pending.Lock()
	s.rejected = append(s.rejected, rejected...)
	if batch == nil || len(s.rejected) > maxRejected {
		s.moveRejected(&urgent)
	}
	if batch != nil {
		s.arrivals = append(s.arrivals, arrival{header.FirstID, began})
	}
	s.pending.Unlock()
	if batch != nil {
		s.queue.Submit(batch)
	}
	if len(urgent.Frame) > 0 {
		s.write(s.ctx, urgent.Frame)
	}
	return nil
}

// moveRejected is called with the pending lock held.
func (s *checkStream) moveRejected(to *checkstream.ResultWriter) {
	for i := range s.rejected {
		to.Add(&s.rejected[i])
	}
	s.rejected = nil
}

// decodeFrame reads a frame's checks into a batch, by the same rules as JSON's. It returns the results of the malformed ones.
func (x *exchange) decodeFrame(
	frame *checkstream.Reader, header checkstream.Header, into *check.Batch,
) (rejected []checkstream.Result, err error) {
	giveBack := check.OnceUnsure
	if header.GiveBack {
		giveBack = check.IfUnsure
	}
	x.checks = into
	defer func() { x.checks = &x.own }()
	asked := api.Check{AccessList: x.entries}
	for k := range header.Count {
		frame.Check(&asked)
		if asked.MinLevel < api.LocalUnsafe || asked.MinLevel > api.Finalized {
			rejected = append(rejected, checkstream.Result{ID: header.ID(k), Error: errNoLevel})
			continue
		}
		firstClaim := len(into.Claims)
		for i := range asked.Messages {
			x.addMessage(&asked.Messages[i])
			x.yieldAfter(i + 1)
		}
		x.entries = asked.AccessList
		q := check.Question{
			ID: header.ID(k), Executing: asked.Executing, MinLevel: asked.MinLevel,
			Wait: check.WaitOf(uint64(asked.WaitMS)), GiveBack: giveBack,
		}
		if !x.addQuestion(belayCheck, &q, firstClaim) {
			rejected = append(rejected, checkstream.Result{ID: q.ID, Answer: malformedAnswer})
		}
		x.yieldAfter(k + 1)
	}
	if err = frame.End(); err == nil {
		x.completeClaims(x.turn)
	}
	return rejected, err
}

// writeResults decides checks and sends their results, until the session ends or there is no memory for them.
// Only a client with a key keeps large buffers while it is idle.
func (s *checkStream) writeResults(keepsBuffers bool) {
	var turn admit.Turn
	defer turn.End()
	ctx, memory := turn.In(s.ctx), s.account.Borrow(admit.Memory)
	defer memory.Resize(0)
	var out checkstream.ResultWriter
	for turn.Take(ctx, s.account) && s.nextFrame(ctx, &out) {
		owed := max(0, s.queue.Bytes()+cap(out.Frame)-freeResultBytes)
		if !memory.Resize(owed) || !s.write(ctx, out.Frame) {
			return
		}
		if owed > 0 && (!keepsBuffers || s.account.Scarce(admit.Memory)) {
			s.queue.DropResults()
			out.Frame = nil
			memory.Resize(0)
		}
		turn.End() // Work that has begun goes first, so it would otherwise keep the reader waiting.
	}
}

// nextFrame waits for results and encodes them, unless the session ends.
func (s *checkStream) nextFrame(ctx context.Context, out *checkstream.ResultWriter) bool {
	results, metrics := s.queue.Next(ctx), s.server.metrics
	if ctx.Err() != nil {
		return false
	}
	out.Reset()
	counts, highestID := answerCounts{metrics: metrics}, uint64(0)
	for i := range results {
		result := checkstream.Result{ID: results[i].ID, Answer: results[i].Answer, Held: results[i].Held}
		if result.Held {
			counts.addHeld()
		} else {
			counts.add(&result.Answer)
		}
		if result.Answer.Reason == check.Panicked.Reason {
			result.Error = errPanicked
		}
		out.Add(&result)
		highestID = max(highestID, result.ID)
	}
	counts.flush(s.key)
	s.pending.Lock()
	defer s.pending.Unlock()
	s.moveRejected(out)
	for len(s.arrivals) > 0 && s.arrivals[0].firstID <= highestID {
		metrics.checkSeconds.Observe(time.Since(s.arrivals[0].at).Seconds())
		s.arrivals = s.arrivals[1:]
	}
	return true
}
