package rpc_test

import (
	"context"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
)

const frameChecks = 256

// laboured says valid to all, after some work for each batch.
type laboured struct {
	agreeable
	work func()
}

func (l *laboured) Check(ctx context.Context, b *check.Batch) {
	l.work()
	l.agreeable.Check(ctx, b)
}

// fates counts what has become of some checks.
type fates struct{ answered, inTime, refused atomic.Int64 }

// count notes that a batch which was due at some time has been answered.
func (f *fates) count(due time.Time) {
	if time.Since(due) <= 50*time.Millisecond {
		f.inTime.Add(frameChecks)
	}
	f.answered.Add(frameChecks)
}

// torrent sends frames of checks on a stream without waiting, and counts what becomes of them.
type torrent struct {
	conn          *websocket.Conn
	checks, frame []byte
	// due has the time of each frame, by its first ID.
	due  sync.Map
	sent atomic.Int64
	fates
}

func newTorrent(t testing.TB, url string, header http.Header) *torrent {
	options := &websocket.DialOptions{HTTPHeader: header, Subprotocols: []string{checkstream.Protocol}}
	conn, _, err := websocket.Dial(t.Context(), url, options)
	must(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	one := checkOfBlock(85, 0)
	one.AccessList = message.AccessList(rpctest.Message(85, 0).Claim())
	to := &torrent{conn: conn, checks: slices.Repeat(checkstream.AppendCheck(nil, &one), frameChecks)}
	go to.read(t.Context())
	return to
}

func (to *torrent) send(t testing.TB, due time.Time) {
	span := checkstream.Span{FirstID: uint64(to.sent.Add(frameChecks) - frameChecks), Count: frameChecks}
	to.due.Store(span.FirstID, due)
	to.frame = append(checkstream.AppendHeader(to.frame[:0], checkstream.Header{Span: span}), to.checks...)
	must(t, to.conn.Write(t.Context(), websocket.MessageBinary, to.frame))
}

func (to *torrent) read(ctx context.Context) {
	for _, data, err := to.conn.Read(ctx); err == nil; _, data, err = to.conn.Read(ctx) {
		frame, kind := checkstream.Open(data)
		if kind == checkstream.Overloaded {
			to.refused.Add(int64(frame.Span().Count))
			continue
		}
		for frame.More() {
			if due, first := to.due.LoadAndDelete(frame.Result().ID); first {
				to.count(due.(time.Time))
			}
		}
	}
}

func (to *torrent) open() int64 { return to.sent.Load() - to.answered.Load() - to.refused.Load() }

func TestAStreamThatStaysBehindIsRefusedUnlessItIsASequencers(t *testing.T) {
	var hurry atomic.Bool
	slow := &laboured{work: func() {
		if !hurry.Load() {
			time.Sleep(60 * time.Millisecond)
		}
	}}
	door := open(t, rpctest.NewServer(slow))
	entry, sequencer := newTorrent(t, door.URL, keyed(rpctest.EntryKey)), newTorrent(t, door.URL, keyed(rpctest.SequencerKey))
	// Neither has enough open to run out of memory.
	eventually.Holds(t, "the entry point is refused, and the sequencer has been behind for as long", func() bool {
		for range 8 {
			for _, to := range []*torrent{entry, sequencer} {
				if to.open() < 64*frameChecks {
					to.send(t, time.Now())
				}
			}
		}
		return entry.refused.Load() > 0 && sequencer.answered.Load() >= 8*frameChecks
	})
	hurry.Store(true)
	eventually.Holds(t, "every check is answered or refused", func() bool { return entry.open()+sequencer.open() == 0 })
	if refused := sequencer.refused.Load(); refused > 0 {
		t.Errorf("%d of the sequencer's checks were refused", refused)
	}
	before := entry.answered.Load()
	entry.send(t, time.Now())
	eventually.Holds(t, "the entry point is served again", func() bool { return entry.answered.Load() > before })
}

// Its frames take longer to decode than to decide, so they wait in the socket, and never in the queue.
func TestAStreamThatIsSlowToDecodeIsRefusedToo(t *testing.T) {
	door := open(t, rpc.New(new(agreeable), rpc.Options{Limits: rpc.Limits{PublicCores: 0.1}}))
	to, one := newTorrent(t, door.URL, nil), checkOfBlock(85, 0)
	one.Messages, one.AccessList = slices.Repeat([]message.Message{rpctest.Message(85, 0)}, 2), nil
	to.checks = slices.Repeat(checkstream.AppendCheck(nil, &one), frameChecks)
	for to.refused.Load() == 0 {
		if to.send(t, time.Now()); to.sent.Load() > 1<<20 {
			t.Fatal("no check was refused")
		}
	}
	eventually.Holds(t, "every check is answered or refused", func() bool { return to.open() == 0 })
}

// barrage posts batches of checks on many connections, and counts what becomes of them.
type barrage struct {
	due     chan time.Time
	posting sync.WaitGroup
	fates
}

func newBarrage(t testing.TB, url, key string, connections int) *barrage {
	to, body := &barrage{due: make(chan time.Time)}, batchOf(frameChecks, checkCall(true))
	for range connections {
		to.posting.Go(func() {
			var client fasthttp.Client
			defer client.CloseIdleConnections()
			var request fasthttp.Request
			var response fasthttp.Response
			request.SetRequestURI(url)
			request.Header.SetMethod(fasthttp.MethodPost)
			request.Header.Set(fasthttp.HeaderAuthorization, "Bearer "+key)
			request.SetBodyString(body)
			for due := range to.due {
				switch err := client.Do(&request, &response); {
				case err == nil && response.StatusCode() == http.StatusServiceUnavailable && !response.ConnectionClose():
					to.refused.Add(frameChecks)
				case err == nil && response.StatusCode() == http.StatusOK:
					to.count(due)
				}
			}
		})
	}
	return to
}

func (to *barrage) stop() {
	close(to.due)
	to.posting.Wait()
}

func TestBatchesThatStayBehindAreRefusedUnlessTheyAreASequencers(t *testing.T) {
	door := open(t, rpctest.NewServer(&laboured{work: func() { time.Sleep(60 * time.Millisecond) }}))
	connections := 4*runtime.GOMAXPROCS(0) + 16 // so that some wait even if all of a key's slots come free at once
	entry := newBarrage(t, door.URL, rpctest.EntryKey, connections)
	sequencer := newBarrage(t, door.URL, rpctest.SequencerKey, connections)
	sent := 0
	for ; entry.refused.Load() == 0 && sent < 1000*connections; sent++ {
		entry.due <- time.Now()
	}
	entry.stop()
	for range sent {
		sequencer.due <- time.Now()
	}
	sequencer.stop()
	if entry.refused.Load() == 0 || entry.answered.Load() == 0 || sequencer.refused.Load() > 0 {
		t.Errorf("the entry point had %d checks answered and %d refused, and the sequencer %d refused",
			entry.answered.Load(), entry.refused.Load(), sequencer.refused.Load())
	}
}

// unread says that it has seen no log.
type unread struct{ rpctest.Backend }

func (*unread) Check(_ context.Context, b *check.Batch) {
	for i := range b.Answers {
		b.Answers[i] = api.Answer{Verdict: api.Retry, Reason: api.ReasonNotSeen}
	}
}

// Each client awaits its answers before it sends more, so none is ever behind.
func TestChecksThatWaitAreRefusedWhileBlocksAreShortOfCPUUnlessTheyAreASequencers(t *testing.T) {
	t.Parallel()
	server := rpc.New(new(unread), rpc.Options{ShortOfCPU: func() bool { return true }})
	server.SetReserve(1e-6)
	door := open(t, server)
	entry, sequencer := newTorrent(t, door.URL, keyed(rpctest.EntryKey)), newTorrent(t, door.URL, keyed(rpctest.SequencerKey))
	entryPosts, sequencerPosts := newBarrage(t, door.URL, rpctest.EntryKey, 1), newBarrage(t, door.URL, rpctest.SequencerKey, 1)
	eventually.Holds(t, "the entry point's frames and batches are refused", func() bool {
		for _, to := range []*torrent{entry, sequencer} {
			if to.open() == 0 {
				to.send(t, time.Now())
			}
		}
		if entry.refused.Load() > 0 {
			entryPosts.due <- time.Now()
			sequencerPosts.due <- time.Now()
		}
		return entryPosts.refused.Load() > frameChecks
	})
	entryPosts.stop()
	sequencerPosts.stop()
	eventually.Holds(t, "the sequencer has its answers", func() bool { return sequencer.open() == 0 })
	if refused := sequencer.refused.Load() + sequencerPosts.refused.Load(); refused > 0 {
		t.Errorf("%d of the sequencer's checks were refused", refused)
	}
}

// BenchmarkOverload finds how many checks a share of a quarter core answers, and then offers five times that.
// Deciding is scripted, and takes a microsecond.
func BenchmarkOverload(b *testing.B) {
	busy := &laboured{work: func() {
		for began := time.Now(); time.Since(began) < frameChecks*time.Microsecond; {
			continue
		}
	}}
	const lasts = 4 * time.Second
	options := rpc.Options{Limits: rpc.Limits{PublicCores: 0.25}}
	overload := func(b *testing.B, capacity int64, of *fates, send func(due time.Time)) {
		for began, sent := time.Now(), int64(0); sent < 5*capacity && time.Since(began) < lasts; sent += frameChecks {
			due := began.Add(lasts * time.Duration(sent) / time.Duration(5*capacity))
			time.Sleep(time.Until(due))
			send(due)
		}
		b.ReportMetric(float64(capacity)/lasts.Seconds(), "capacity/s")
		b.ReportMetric(100*float64(of.answered.Load())/float64(capacity), "%answered")
		b.ReportMetric(100*float64(of.inTime.Load())/float64(capacity), "%in-50ms")
	}
	b.Run("stream", func(b *testing.B) {
		door := open(b, rpc.New(busy, options))
		for b.Loop() {
			first, second := newTorrent(b, door.URL, nil), newTorrent(b, door.URL, nil)
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Millisecond) {
				for first.open() < 4*frameChecks {
					first.send(b, time.Now())
				}
			}
			overload(b, first.answered.Load(), &second.fates, func(due time.Time) { second.send(b, due) })
		}
	})
	b.Run("JSON", func(b *testing.B) {
		door := open(b, rpc.New(busy, options))
		for b.Loop() {
			first, second := newBarrage(b, door.URL, "", 4), newBarrage(b, door.URL, "", 256)
			for began := time.Now(); time.Since(began) < lasts; {
				first.due <- time.Now()
			}
			first.stop()
			overload(b, first.answered.Load(), &second.fates, func(due time.Time) { second.due <- due })
			second.stop()
		}
	})
}
