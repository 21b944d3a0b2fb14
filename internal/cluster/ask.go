package cluster

import (
	"bytes"

	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/peer"
)

const (
	// A peer has briefTimeout to answer, or livePeerTimeout for as long as its heartbeats come.
	briefTimeout, livePeerTimeout = 500 * time.Millisecond, 4 * time.Second
	// alivePace is how often those are looked at meanwhile.
	alivePace         = 50 * time.Millisecond
	maxPeerReplyBytes = 64 << 20
)

// ErrPeerGone is for a peer that gave no answer, and sends no heartbeats. It may be dead, and must hold nothing up.
// One that is alive and has not answered has not agreed to anything.
var ErrPeerGone = errors.New("the peer sends no heartbeats")

// ErrPeerRefuses is for a peer that has answered with an error, as an earlier release does at a path that it lacks.
var ErrPeerRefuses = errors.New("the peer says")

// Asker asks other validators questions.
type Asker struct {
	Health    *Health
	Transport *peer.Transport
}

func (a Asker) alive(peer string) bool { return slices.Contains(a.Health.Peers(), peer) }

// Ask reads the JSON that a peer serves at a path.
func (a Asker) Ask(ctx context.Context, peer, path string, into any) error {
	return a.send(ctx, http.MethodGet, peer, path, nil, livePeerTimeout, into)
}

// Post is [Asker.Ask] for a question that has a body, and may take some time.
func (a Asker) Post(ctx context.Context, peer, path string, body []byte, timeout time.Duration, into any) error {
	return a.send(ctx, http.MethodPost, peer, path, bytes.NewReader(body), timeout, into)
}

func (a Asker) send(ctx context.Context, method, peer, path string, body io.Reader, timeout time.Duration, into any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	go func() {
		defer cancel()
		for ok := sleep.For(ctx, briefTimeout); ok && a.alive(peer); {
			ok = sleep.For(ctx, alivePace)
		}
	}()
	err := a.readJSON(ctx, method, a.Transport.URL(peer, path), body, into)
	if err != nil && !a.alive(peer) {
		return ErrPeerGone
	}
	return err
}

// ReadJSON is [Asker.Ask] for a command, which hears no heartbeats.
func ReadJSON(ctx context.Context, transport *peer.Transport, address, path string, into any) error {
	return Asker{Transport: transport}.readJSON(ctx, http.MethodGet, transport.URL(address, path), nil, into)
}

func (a Asker) readJSON(ctx context.Context, method, url string, body io.Reader, into any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return err
	}
	request.Header.Set("Accept-Encoding", compressed)
	reply, err := a.Transport.Client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%w %s", ErrPeerRefuses, reply.Status)
	}
	text := io.Reader(reply.Body)
	if reply.Header.Get("Content-Encoding") == compressed {
		if text, err = gzip.NewReader(text); err != nil {
			return err
		}
	}
	whole, err := io.ReadAll(io.LimitReader(text, maxPeerReplyBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(whole, into)
}

const compressed = "gzip"

var compressors = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // There is such a level.
	return w
}}

// AnswerCompressed answers an [Asker] with JSON that repeats itself. One of an earlier release gets it plain.
func AnswerCompressed(w http.ResponseWriter, r *http.Request, answer any) {
	to := io.Writer(w)
	if r.Header.Get("Accept-Encoding") == compressed {
		w.Header().Set("Content-Encoding", compressed)
		compressor := compressors.Get().(*gzip.Writer)
		defer compressors.Put(compressor)
		compressor.Reset(w)
		defer compressor.Close()
		to = compressor
	}
	_ = json.NewEncoder(to).Encode(answer) // The asker notices a short body.
}
