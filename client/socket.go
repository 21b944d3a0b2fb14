package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
)

// pushOpeningBytes of a message are enough to see whether it is a notification.
const pushOpeningBytes = 64

// socket is a use of a WebSocket to one validator, which lasts while the validator shows that it is fit.
type socket struct {
	// The validator is asked how it is at every heartbeat, and left once it has
	// been silent, or without a quorum, for maxSilence.
	heartbeat, maxSilence time.Duration
	// speak writes requests. It runs in its own goroutine.
	speak func(ctx context.Context, conn *websocket.Conn) error
	// hear takes each notification, and each reply to a batch.
	hear func(ctx context.Context, text []byte) error
	// heard, unless nil, is told of each sign that the validator is fit.
	heard *fallback
}

// run returns once the connection has failed, and speak has returned.
func (s socket) run(ctx context.Context, v *validator) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(s.maxSilence, cancel)
	defer watchdog.Stop()
	conn, err := v.dial(ctx, v.streams, api.StreamProtocol)
	if err != nil {
		return err
	}
	defer conn.CloseNow() //nolint:errcheck // The connection has already failed.
	spoke := make(chan struct{})
	defer func() { cancel(); <-spoke }()
	go func() {
		defer close(spoke)
		if s.speak(ctx, conn) != nil {
			cancel()
		}
	}()
	// A ping would show only that the process lives, not that it follows the agreed log.
	go func() {
		for sleep(ctx, s.heartbeat) && write(ctx, conn, "belay_node") == nil {
		}
	}()
	for {
		_, text, err := conn.Read(ctx)
		if err != nil {
			return err
		}
		healthy := true
		if bytes.HasPrefix(text, []byte("[")) || bytes.Contains(text[:min(len(text), pushOpeningBytes)], []byte(`_subscription"`)) {
			err = s.hear(ctx, text)
		} else {
			healthy, err = readHeartbeat(text)
		}
		if err != nil {
			return err
		}
		if healthy {
			watchdog.Reset(s.maxSilence)
			s.heard.postpone()
		}
	}
}

func (v *validator) dial(ctx context.Context, through *http.Client, protocol string) (*websocket.Conn, error) {
	options := websocket.DialOptions{HTTPClient: through, Subprotocols: []string{protocol}}
	if v.token != nil {
		token, err := v.token([]byte("/"))
		if err != nil {
			return nil, err
		}
		options.HTTPHeader = http.Header{"Authorization": {"Bearer " + token}}
	}
	conn, _, err := websocket.Dial(ctx, v.url, &options) //nolint:bodyclose // The library closes it.
	if err == nil {
		conn.SetReadLimit(maxResponseBytes)
	}
	return conn, err
}

func write(ctx context.Context, conn *websocket.Conn, method string, params ...any) error {
	body, err := encodeRequest(method, params...)
	if err != nil {
		return err
	}
	return conn.Write(ctx, websocket.MessageText, body)
}

// readHeartbeat reads the reply to belay_node, or a subscription's ID.
func readHeartbeat(text []byte) (healthy bool, err error) {
	var reply response
	if err := json.Unmarshal(text, &reply); err != nil {
		return false, errors.Join(errBadReply, err)
	}
	if reply.Error != nil {
		return false, reply.Error
	}
	var node api.Node
	return json.Unmarshal(reply.Result, &node) == nil && node.Ready, nil
}
