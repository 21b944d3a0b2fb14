package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

const (
	// headsPause comes between two readings of the heads. Each may cost a poll of settlement's nodes.
	headsPause = 100 * time.Millisecond
	// headsRefresh is when they are read again though the agreed state has not changed, as a chain may
	// have fallen silent.
	headsRefresh = time.Second
)

// headsFeed reads the heads once for all subscribers, and only while there are any.
type headsFeed struct {
	mu          sync.Mutex
	subscribers int
	stop        context.CancelFunc
	reader      *headsReader
}

type headsReader struct {
	latest latest.Value[headsReading]
	prompt latest.Prompt
}

type headsReading struct {
	began  time.Time
	update api.HeadsUpdate
	text   []byte
}

// joinHeads adds a subscriber, and returns the reader that serves it until it calls leaveHeads.
func (s *Server) joinHeads() *headsReader {
	f := &s.heads
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.subscribers == 0 {
		ctx, stop := context.WithCancel(context.Background())
		f.reader, f.stop = &headsReader{prompt: latest.NewPrompt()}, stop
		go s.keepReadingHeads(ctx, f.reader)
	} else {
		f.reader.prompt.Send()
	}
	f.subscribers++
	return f.reader
}

func (s *Server) leaveHeads() {
	s.heads.mu.Lock()
	defer s.heads.mu.Unlock()
	s.heads.subscribers--
	if s.heads.subscribers == 0 {
		s.heads.stop()
	}
}

func (s *Server) keepReadingHeads(ctx context.Context, r *headsReader) {
	for ctx.Err() == nil {
		reading := headsReading{began: time.Now()}
		var changed <-chan struct{}
		var err error
		survived := s.survive("belay_subscribe", func() { reading.update, changed, err = s.backend.Heads(ctx) })
		if !survived || err != nil {
			if last := r.latest.Load(); !last.began.IsZero() {
				reading.update = last.update
			}
			reading.update = reading.update.AsStale()
		}
		reading.text, _ = json.Marshal(reading.update) // None of its types can fail.
		r.latest.Store(reading)
		sleep.For(ctx, headsPause)
		select {
		case <-changed:
		case <-r.prompt:
		case <-time.After(headsRefresh - headsPause):
		case <-ctx.Done():
		}
	}
}

func (r headsReading) textFor(only *message.ChainID) []byte {
	if only == nil {
		return r.text
	}
	isOther := func(c api.ChainHeads) bool { return c.ChainID != *only }
	r.update.Chains = slices.DeleteFunc(slices.Clone(r.update.Chains), isOther)
	text, _ := json.Marshal(r.update)
	return text
}

// subscribeToHeads takes ("heads", chainID). With a chain, each update lists that chain alone.
func (s *Server) subscribeToHeads(ctx context.Context, c *session, params Params) (pusher, error) {
	var chain *message.ChainID
	if err := params.Decode(1, new(string), &chain); err != nil {
		return nil, err
	}
	if chain != nil {
		_, err := s.backend.Gate(ctx, *chain)
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeUnknownChain {
			return nil, err
		}
	}
	return func(ctx context.Context, opening []byte) { c.pushHeads(ctx, opening, chain) }, nil
}

// pushHeads sends the heads as they are now, and then whenever they differ, until ctx ends.
// A subscriber that falls behind skips updates, and so holds no queue.
func (c *session) pushHeads(ctx context.Context, opening []byte, chain *message.ChainID) {
	var turn admit.Turn
	defer turn.End()
	ctx = turn.In(ctx)
	subscribed := time.Now()
	reader := c.server.joinHeads()
	defer c.server.leaveHeads()
	var sent []byte
	for {
		account, _ := c.server.accountOf(c.caller)
		if !turn.Take(ctx, account) || ctx.Err() != nil {
			return
		}
		reading, replaced := reader.latest.Watch()
		// An earlier reading might be older than what the subscriber has had from another validator.
		if text := reading.textFor(chain); !reading.began.Before(subscribed) && !bytes.Equal(text, sent) {
			if !c.pushOne(ctx, account, opening, text) {
				return
			}
			sent = text
		}
		turn.End()
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}
