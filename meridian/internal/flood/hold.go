package flood

import (
	"context"
	"io"
	"net"
	"net/http"

	"github.com/coder/websocket"
)

// idle holds a connection until the validator closes it. Every second one begins a request, and never ends it.
func (f *flood) idle(_ context.Context, conn net.Conn, attacker int) {
	if attacker%2 == 1 {
		_, _ = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: "+f.Target+"\r\nContent-Type: application/json\r\nContent-Length: 100000\r\n\r\n[")
	}
	for buffer := make([]byte, 256); ; {
		if _, err := conn.Read(buffer); err != nil {
			return
		}
	}
}

// subscribe holds a subscription to all notices. Every second one never reads what it is sent.
func (f *flood) subscribe(ctx context.Context, conn net.Conn, attacker int) {
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	//nolint:bodyclose // The library closes it.
	socket, _, err := websocket.Dial(ctx, "ws://"+f.Target, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	if err != nil {
		return
	}
	defer socket.CloseNow() //nolint:errcheck // Nobody cares how it ends.
	socket.SetReadLimit(-1)
	f.requests.Add(1)
	err = socket.Write(ctx, websocket.MessageText, request("belay_subscribe", "notices", "0x0"))
	if err == nil && attacker%2 == 1 {
		<-ctx.Done()
	}
	for err == nil {
		_, _, err = socket.Read(ctx)
	}
}
