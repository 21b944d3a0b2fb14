package rpc_test

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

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

// torrent sends frames of checks on a stream without waiting, and counts what becomes of them.
type torrent struct {
	conn          *websocket.Conn
	checks, frame []byte
	// due has the time of each frame, by its first ID.
	due                             sync.Map
	sent, answered, inTime, refused atomic.Int64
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
				if time.Since(due.(time.Time)) <= 50*time.Millisecond {
					to.inTime.Add(frameChecks)
				}
				to.answered.Add(frameChecks)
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

// BenchmarkOverload finds how many checks a share of a quarter core answers, and then offers five times that.
// Deciding is scripted, and takes a microsecond.
func BenchmarkOverload(b *testing.B) {
	busy := &laboured{work: func() {
		for began := time.Now(); time.Since(began) < frameChecks*time.Microsecond; {
			continue
		}
	}}
	door := open(b, rpc.New(busy, rpc.Options{Limits: rpc.Limits{PublicCores: 0.25}}))
	for b.Loop() {
		const seconds = 4
		to := newTorrent(b, door.URL, nil)
		for began := time.Now(); time.Since(began) < seconds*time.Second; time.Sleep(time.Millisecond) {
			for to.open() < 12*frameChecks {
				to.send(b, time.Now())
			}
		}
		capacity := to.answered.Load()
		to = newTorrent(b, door.URL, nil)
		for began := time.Now(); to.sent.Load() < 5*capacity; {
			due := began.Add(seconds * time.Second * time.Duration(to.sent.Load()) / time.Duration(5*capacity))
			time.Sleep(time.Until(due))
			to.send(b, due)
		}
		b.ReportMetric(float64(capacity)/seconds, "capacity/s")
		b.ReportMetric(100*float64(to.answered.Load())/float64(capacity), "%answered")
		b.ReportMetric(100*float64(to.inTime.Load())/float64(capacity), "%in-50ms")
	}
}
