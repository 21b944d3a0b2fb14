package raftlog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

// A checkpoint goes by a connection of its own, so that it cannot delay the mesh.
// It has no limit of time as a whole, or a large one might never arrive.
const checkpointPath = "/log/checkpoint"

func (l *Log) serveCheckpoint(w http.ResponseWriter, r *http.Request) {
	var fetch protocol.Fetch
	var checkpoint *protocol.Checkpoint
	if json.Unmarshal([]byte(r.URL.Query().Get("fetch")), &fetch) == nil {
		l.step(func(time.Time) { checkpoint = l.engine.CheckpointFor(fetch) })
	}
	if checkpoint == nil {
		http.Error(w, "it has none that would do", http.StatusNotFound)
		return
	}
	if conn, err := peer.Accept(w, r); err == nil {
		defer conn.Close()
		_ = store.Encode(conn, &protocol.Log{Checkpoint: checkpoint}) // the asker will ask again
	}
}

func (l *Log) fetchCheckpoint(fetch *protocol.Fetch) {
	var checkpoint *protocol.Checkpoint
	if log, err := l.download(fetch); err == nil {
		checkpoint = log.Checkpoint
	} else if errors.Is(err, format.ErrLater) {
		l.end(fmt.Errorf("the checkpoint of %s: %w", fetch.From, err))
	} else if l.life.Err() == nil {
		l.fetchWarning.Do(func() { l.cfg.Logger.Warn("cannot fetch a checkpoint yet", "from", fetch.From, "error", err) })
	}
	l.step(func(now time.Time) { l.engine.Fetched(now, fetch, checkpoint) })
}

func (l *Log) download(fetch *protocol.Fetch) (*protocol.Log, error) {
	query, err := json.Marshal(fetch)
	if err != nil {
		return nil, err
	}
	conn, err := l.cfg.Transport.Dial(l.life, fetch.From, fetch.Address, checkpointPath+"?fetch="+url.QueryEscape(string(query)))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(l.life, func() { _ = conn.Close() })()
	file, err := io.ReadAll(conn)
	if err != nil {
		return nil, err
	}
	return store.Decode(file)
}
