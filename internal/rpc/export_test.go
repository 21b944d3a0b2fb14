package rpc

import (
	"bytes"
	"context"
	"time"
)

// SetTransferTimeout shortens the time given to slow senders and readers.
func (s *Server) SetTransferTimeout(timeout time.Duration) { s.limits.transferTimeout = timeout }

// SetBudget resizes a budget, by its name in the metrics.
func (s *Server) SetBudget(name string, size int64) { s.budgets()[name].size = size }

// InUse says how much of a budget is taken.
func (s *Server) InUse(name string) int64 { return s.budgets()[name].used.Load() }

func (s *Server) budgets() map[string]*budget {
	l := &s.limits
	return map[string]*budget{
		"body_bytes": &l.bodyBytes, "reply_bytes": &l.replyBytes, "claims": &l.claims,
		"held": &l.held, "calls": &l.calls, "websockets": &l.sessions, "subscriptions": &l.subscriptions,
	}
}

// Answer appends the reply to a public request's body, without any transport.
func (s *Server) Answer(reply, body []byte) []byte {
	x := s.newExchange(caller{})
	defer x.release()
	x.body = append(x.body, body...)
	x.answer(context.Background())
	return append(reply, x.reply...)
}

// Parsed is what a body was taken to mean.
type Parsed struct {
	Batch     bool
	Calls     []call
	Questions []Question
}

// Scan reads a body by the shortcut, if that will have it.
func Scan(body []byte) (Parsed, bool) {
	x := exchange{body: bytes.Clone(body)}
	ok := x.scan()
	return Parsed{x.batch, x.calls, x.questions}, ok
}

// Decode reads a body the long way.
func (s *Server) Decode(body []byte) Parsed {
	x := exchange{server: s, body: bytes.Clone(body)}
	x.decode()
	return Parsed{x.batch, x.calls, x.questions}
}
