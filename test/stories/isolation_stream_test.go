//go:build floods

package stories

import (
	"context"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/message"
)

// onStream opens a check stream, and sends the same checks for ever. It discards what comes, unless it is deaf.
func (s *siege) onStream(key string, checks []api.Check, deaf bool) func(context.Context, *node) {
	var body []byte
	for i := range checks {
		body = checkstream.AppendCheck(body, &checks[i])
	}
	return func(ctx context.Context, v *node) {
		raw := s.dial(ctx, v)
		if raw == nil {
			return
		}
		defer raw.Close()
		dialled := func(context.Context, string, string) (net.Conn, error) { return raw, nil }
		conn, _, err := websocket.Dial(ctx, s.url(v.config.Listen.RPC), &websocket.DialOptions{
			HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialled, TLSClientConfig: s.trusted}},
			HTTPHeader: http.Header{"Authorization": {"Bearer " + key}}, Subprotocols: []string{checkstream.Protocol},
		})
		if err != nil {
			return
		}
		defer conn.CloseNow() //nolint:errcheck // Nobody cares how it ends.
		conn.SetReadLimit(-1)
		go func() {
			for failed := deaf; !failed; {
				_, _, err := conn.Read(ctx)
				failed = err != nil
			}
		}()
		var frame []byte
		for span := (checkstream.Span{Count: len(checks)}); err == nil; span.FirstID = span.ID(span.Count) {
			frame = append(checkstream.AppendHeader(frame[:0], checkstream.Header{Span: span}), body...)
			err = conn.Write(ctx, websocket.MessageBinary, frame)
			s.sent.Add(int64(len(frame)))
		}
	}
}

func TestIsolationFromCheckStreams(t *testing.T) {
	s := newSiege(t, manyAddresses, nil, nil)
	s.haltWithin = 250 * time.Millisecond
	forgery := checkOf(forged(s.sound.Message(0)), api.LocalUnsafe)
	vast := checkOf(s.sound.Message(0), api.LocalUnsafe)
	vast.Messages = slices.Repeat(vast.Messages, 30_000)
	held := api.Check{
		AccessList: message.AccessList(s.unseen()), MinLevel: api.LocalUnsafe, WaitMS: 30_000,
		Executing: api.Executing{Timestamp: hexutil.Uint64(unseenTime)},
	}
	for _, key := range append(s.accomplices(2), "", "") {
		s.attack(8, s.onStream(key, slices.Repeat([]api.Check{forgery}, 1000), false))
		s.attack(2, s.onStream(key, slices.Repeat([]api.Check{forgery}, 1000), true))
		s.attack(2, s.onStream(key, slices.Repeat([]api.Check{held}, 1000), false))
		s.attack(1, s.onStream(key, []api.Check{vast}, false))
	}
	s.holdsFor(8 * time.Second)
}
