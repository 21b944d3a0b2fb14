package rpc

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/check"
)

// SetTransferTimeout shortens the time given to slow senders and readers.
func (s *Server) SetTransferTimeout(timeout time.Duration) { s.transferTimeout = timeout }

// Public returns the class of the clients without keys.
func (s *Server) Public() *admit.Class { return s.classes.public }

// Keyed returns the class of the clients with keys.
func (s *Server) Keyed() *admit.Class { return s.classes.keyed }

// Aside returns the class of the keys' work that may be long.
func (s *Server) Aside() *admit.Class { return s.classes.aside }

// Probes returns the class of the public listener's probes.
func (s *Server) Probes() *admit.Class { return s.classes.probes }

// Strangers returns the class of the connections that have made no request.
func (s *Server) Strangers() *admit.Class { return s.classes.strangers }

// KeySlots, AsideSlots, PublicSlots and StrangerSlots say how many slots one account of those classes may hold.
func KeySlots() int64      { return int64(math.Ceil(cores * keyShare)) }
func AsideSlots() int64    { return int64(math.Ceil(cores * asideShare)) }
func PublicSlots() int64   { return int64(math.Ceil(cores * publicShare)) }
func StrangerSlots() int64 { return int64(math.Ceil(cores * strangersShare)) }

// Room says how many connections the public may have.
func (s *Server) Room() int { return s.classes.room }

// Sessions counts the open WebSockets.
func (s *Server) Sessions() int64 { return s.sessions.Load() }

// Singles counts the single checks of a key that are in its queue.
func (s *Server) Singles(token string) int {
	all := s.holderOf([]byte(token)).singles
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.submitted)
}

// Answer appends the reply to a public request's body, without any transport.
func (s *Server) Answer(reply, body []byte) []byte {
	x := s.newExchange(sender{})
	defer x.release()
	x.body = append(x.body, body...)
	x.answer(context.Background())
	return append(reply, x.reply...)
}

// Parsed is what a body was taken to mean.
type Parsed struct {
	Batch     bool
	Calls     []call
	Questions []check.Question
}

// Scan reads a body by the shortcut, if that will have it.
func Scan(body []byte) (Parsed, bool) {
	x := emptyExchange()
	x.body = bytes.Clone(body)
	ok := x.scan()
	return Parsed{x.batch, x.calls, x.checks.Questions}, ok
}

// Decode reads a body the long way.
func (s *Server) Decode(body []byte) Parsed {
	x := emptyExchange()
	x.server, x.body = s, bytes.Clone(body)
	x.decode()
	return Parsed{x.batch, x.calls, x.checks.Questions}
}

// DecodeFrame returns the questions of a check stream's frame.
func DecodeFrame(body []byte) ([]check.Question, error) {
	var batch check.Batch
	frame, _ := checkstream.Open(body)
	header := frame.Header()
	header.FirstID = 0 // as in a request
	_, err := emptyExchange().decodeFrame(&frame, header, &batch)
	return batch.Questions, err
}

// SetReserve comes before the server serves.
func (s *Server) SetReserve(cores float64) { s.reserve.cores = cores }
