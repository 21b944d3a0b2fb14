package raftlog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

// A checkpoint goes by a connection of its own, so that it cannot delay the mesh. It has no limit of time as a whole,
// or a large one might never arrive. The asker keeps what has come, and names its signature and length when it asks again.
// The reply always begins with the file's head. If the signature there is the one that was named, it goes on from that length.
const checkpointPath = "/log/checkpoint"

type checkpointQuery struct {
	protocol.Fetch
	Signature store.Signature `json:",omitzero"`
	Has       int             `json:",omitzero"`
}

// transfers is the state of fetches, in both directions.
type transfers struct {
	salt    uint64
	warning rate.Sometimes
	// giving counts the checkpoints that are being sent.
	giving atomic.Int32
	// stop ends the last fetch. It hands on the part of a file that has come, through handOn. The log's lock guards both.
	stop   context.CancelFunc
	handOn <-chan []byte
}

// signature is the same for as long as a member has one checkpoint.
func (t *transfers) signature(member uint64, c *protocol.Checkpoint) store.Signature {
	sum := sha256.Sum256(fmt.Appendln(nil, t.salt, member, c.Index))
	return store.Signature(sum[:])
}

func (l *Log) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	var query checkpointQuery
	var checkpoint *protocol.Checkpoint
	var member uint64
	if json.Unmarshal([]byte(r.URL.Query().Get("fetch")), &query) == nil {
		l.step(func(time.Time) { checkpoint, member = l.engine.CheckpointFor(query.Fetch), l.engine.Status().ID })
	}
	if checkpoint == nil {
		http.Error(w, "it has none that would do", http.StatusNotFound)
		return
	}
	conn, err := peer.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	l.transfers.giving.Add(1)
	defer l.transfers.giving.Add(-1)
	signature, to := l.transfers.signature(member, checkpoint), &skipper{to: conn}
	if query.Signature == signature {
		to.resumeAt = query.Has
	}
	_ = store.EncodeAs(signature, to, &protocol.Log{Checkpoint: checkpoint}) // the asker will ask again
}

// BytesWait reports whether entries, proposals or a checkpoint are waiting for this validator's links.
func (l *Log) BytesWait() bool {
	return l.transfers.giving.Load() > 0 || l.cfg.Mesh.HasQueued(peer.Log)
}

// skipper passes on a file's head, and what follows resumeAt.
type skipper struct {
	to           io.Writer
	at, resumeAt int
}

func (s *skipper) Write(p []byte) (int, error) {
	head := min(max(0, store.HeadBytes-s.at), len(p))
	rest := min(max(head, s.resumeAt-s.at), len(p))
	s.at += len(p)
	for _, part := range [][]byte{p[:head], p[rest:]} {
		if len(part) == 0 {
			continue
		}
		if _, err := s.to.Write(part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// beginFetch runs one download at a time.
func (l *Log) beginFetch(fetch *protocol.Fetch) {
	t := &l.transfers
	if t.stop != nil {
		t.stop()
	}
	ctx, stop := context.WithCancel(l.life)
	before, after := t.handOn, make(chan []byte, 1)
	t.stop, t.handOn = stop, after
	l.workers.Go(func() {
		defer stop()
		var part []byte
		if before != nil {
			part = <-before
		}
		after <- l.fetchCheckpoint(ctx, fetch, part)
	})
}

// fetchCheckpoint answers a fetch. It takes the part of a file that has come, and returns the part to go on from.
func (l *Log) fetchCheckpoint(ctx context.Context, fetch *protocol.Fetch, part []byte) []byte {
	file, grew, err := l.download(ctx, fetch, part)
	var log *protocol.Log
	if err == nil {
		log, err = store.Decode(file)
	}
	switch {
	case err == nil:
		l.step(func(now time.Time) { l.engine.Fetched(now, fetch, log.Checkpoint) })
		return nil
	case errors.Is(err, format.ErrLater):
		l.end(fmt.Errorf("the checkpoint of %s: %w", fetch.From, err))
	case errors.Is(err, store.ErrDamaged) && !grew: // It was not merely cut short.
		file = nil
	}
	if ctx.Err() == nil {
		l.transfers.warning.Do(func() {
			l.cfg.Logger.Warn("cannot fetch a checkpoint yet", "from", fetch.From, "bytes", len(file), "error", err)
		})
	}
	if grew {
		l.step(func(now time.Time) { l.engine.FetchBroke(now, fetch) })
	} else {
		l.step(func(now time.Time) { l.engine.Fetched(now, fetch, nil) })
	}
	return file
}

// download returns as much of a file as there is by now, even with an error, and reports whether any of it is new.
func (l *Log) download(ctx context.Context, fetch *protocol.Fetch, part []byte) (file []byte, grew bool, _ error) {
	query := checkpointQuery{Fetch: *fetch, Has: len(part)}
	if len(part) > 0 {
		query.Signature = store.SignatureOf(part)
	}
	text, err := json.Marshal(query)
	if err != nil {
		return part, false, err
	}
	conn, err := l.cfg.Transport.Dial(ctx, fetch.From, fetch.Address, checkpointPath+"?fetch="+url.QueryEscape(string(text)))
	if err != nil {
		return part, false, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	head := make([]byte, store.HeadBytes)
	if _, err := io.ReadFull(conn, head); err != nil {
		return part, false, err
	}
	if !bytes.HasPrefix(part, head) {
		part = head
	}
	buffer := bytes.NewBuffer(part)
	added, err := buffer.ReadFrom(conn)
	return buffer.Bytes(), added > 0, err
}
