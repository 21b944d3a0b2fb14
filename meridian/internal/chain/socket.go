package chain

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"sync"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// slowCalls bounds the calls that one connection has running beside its polls.
	slowCalls = 16
	// queuedHeads is how far a subscriber may fall behind before it is dropped.
	queuedHeads      = 1024
	maxSubscriptions = 16
)

// frames hold a *bytes.Buffer each.
var frames = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// socket is one WebSocket connection.
type socket struct {
	node *Node
	conn *websocket.Conn
	drop context.CancelFunc

	mu            sync.Mutex
	subscriptions map[rpc.ID]*subscription
	// unstarted are the subscriptions whose IDs the caller has yet to be sent.
	unstarted []*subscription
}

// subscription is one to newHeads.
type subscription struct {
	id    rpc.ID
	heads chan []byte
	drop  context.CancelFunc
}

func (s *subscription) push(head []byte) {
	select {
	case s.heads <- head:
	default:
		s.drop()
	}
}

func (n *Node) serveSocket(w http.ResponseWriter, r *http.Request, shared router) {
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	conn.SetReadLimit(maxRequestBytes)
	ctx, drop := context.WithCancel(r.Context())
	defer drop()
	context.AfterFunc(ctx, func() { _ = conn.CloseNow() })
	s := &socket{node: n, conn: conn, drop: drop, subscriptions: map[rpc.ID]*subscription{}}
	defer s.unsubscribeAll()
	methods := maps.Clone(shared)
	methods["eth_subscribe"], methods["eth_unsubscribe"] = NewMethod(s.subscribe), NewMethod(s.unsubscribe)
	s.read(ctx, methods)
}

// read answers calls until the connection ends. Reads and writes take no context, which would
// cost each poll a timer: closing the connection ends them.
func (s *socket) read(ctx context.Context, methods router) {
	slots := make(chan struct{}, slowCalls)
	var last lastRequest
	var frame bytes.Buffer
	for {
		frame.Reset()
		_, body, err := s.conn.Reader(context.Background())
		if err == nil {
			_, err = frame.ReadFrom(body)
		}
		if err != nil {
			return
		}
		if !slow(frame.Bytes()) {
			s.send(methods.answer(ctx, frame.Bytes(), last.parse))
			s.startSubscriptions(ctx)
			continue
		}
		text := bytes.Clone(frame.Bytes())
		slots <- struct{}{}
		go func() {
			defer func() { <-slots }()
			s.send(methods.answer(ctx, text, parseRequest))
		}()
	}
}

// slow reports whether a request may take long. The others are answered by the goroutine
// that reads them, which saves a poll two hand-overs.
func slow(text []byte) bool {
	return bytes.Contains(text, []byte(`Receipt`)) || bytes.Contains(text, []byte(`"meridian_`)) ||
		bytes.Contains(text, []byte(`eth_getBlockByHash`))
}

func (s *socket) send(r reply) {
	if err := s.write(r); err != nil {
		s.drop()
	}
}

func (s *socket) write(r reply) error {
	if r == nil {
		return nil
	}
	if r.isSmall() {
		frame := frames.Get().(*bytes.Buffer)
		defer frames.Put(frame)
		frame.Reset()
		_ = r.writeTo(frame) // It only appends.
		return s.conn.Write(context.Background(), websocket.MessageText, frame.Bytes())
	}
	w, err := s.conn.Writer(context.Background(), websocket.MessageText)
	if err != nil {
		return err
	}
	return errors.Join(r.writeTo(w), w.Close())
}

func (s *socket) subscribe(_ context.Context, topic string) (rpc.ID, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if topic != "newHeads" || len(s.subscriptions) == maxSubscriptions {
		return "", fmt.Errorf("only newHeads is offered, %d times at most", maxSubscriptions)
	}
	sub := &subscription{id: rpc.NewID(), heads: make(chan []byte, queuedHeads), drop: s.drop}
	s.subscriptions[sub.id] = sub
	s.unstarted = append(s.unstarted, sub)
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	s.node.subscribers[sub] = true
	return sub.id, nil
}

func (s *socket) startSubscriptions(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range s.unstarted {
		go s.forward(ctx, sub)
	}
	s.unstarted = nil
}

func (s *socket) forward(ctx context.Context, sub *subscription) {
	id, _ := json.Marshal(sub.id) // A string cannot fail.
	prefix := fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%s,"result":`, id)
	for {
		select {
		case <-ctx.Done():
			return
		case head, ok := <-sub.heads:
			if !ok {
				return
			}
			s.send(reply{{text: prefix}, {text: head}, literal("}}")})
		}
	}
}

func (s *socket) unsubscribe(_ context.Context, id rpc.ID) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sub, ok := s.subscriptions[id]
	if ok {
		s.end(sub)
	}
	return ok, nil
}

func (s *socket) unsubscribeAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range s.subscriptions {
		s.end(sub)
	}
}

func (s *socket) end(sub *subscription) {
	delete(s.subscriptions, sub.id)
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	delete(s.node.subscribers, sub)
	close(sub.heads)
}
