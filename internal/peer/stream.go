package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const (
	// streamTimeout is how long a read of a stream waits for its first byte.
	streamTimeout = 1500 * time.Millisecond

	streamProtocol = "belay-stream"
	upgradeReply   = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + streamProtocol + "\r\n" + versionHeader + ": " + versions + "\r\n\r\n"
)

// servingKey finds, in a request's context, the context given to [Transport.Serve].
type servingKey struct{}

// stream is a connection that has left HTTP behind.
type stream struct {
	net.Conn
	reader io.Reader   // holds what arrived together with the HTTP header
	detach func() bool // from the server's context; nil at the dialing end
}

func (s *stream) Read(p []byte) (int, error) {
	if err := s.SetReadDeadline(time.Now().Add(streamTimeout)); err != nil {
		return 0, err
	}
	return s.reader.Read(p)
}

func (s *stream) Close() error {
	if s.detach != nil {
		s.detach()
	}
	return s.Conn.Close()
}

// Dial opens a stream to a validator's handler of GET path, which must call [Accept].
// The context bounds only the opening. The stream has no deadline as a whole, but fails
// within seconds if the peer sends nothing to a read, or takes nothing of a write.
func (t *Transport) Dial(ctx context.Context, name, addr, path string) (net.Conn, error) {
	conn, err := t.connect(ctx, name, addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	reader := bufio.NewReader(conn)
	err = t.upgrade(conn, reader, t.URL(addr, path))
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("stream to %s%s: %w", addr, path, err)
	}
	return &stream{Conn: conn, reader: reader}, nil
}

func (t *Transport) upgrade(w io.Writer, r *bufio.Reader, url string) error {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{clusterHeader: {t.cluster}, versionHeader: {versions}, "Connection": {"Upgrade"}, "Upgrade": {streamProtocol}}
	if err := request.Write(w); err != nil {
		return err
	}
	response, err := http.ReadResponse(r, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := checkPeer(response); err != nil {
		return err
	}
	switch response.StatusCode {
	case http.StatusSwitchingProtocols:
		return nil
	case http.StatusForbidden:
		return errRemoved
	default:
		return fmt.Errorf("refused: %s", response.Status)
	}
}

// Accept turns a request made by [Transport.Dial] into a stream, which the
// caller closes. It may outlive the handler, but not [Transport.Serve].
// On an error the peer has been answered.
func Accept(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	if r.Header.Get("Upgrade") != streamProtocol {
		http.Error(w, "this path serves a stream", http.StatusUpgradeRequired)
		return nil, errors.New("request is not for a stream")
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return nil, err
	}
	_, err = io.WriteString(conn, upgradeReply)
	if err = errors.Join(err, conn.SetDeadline(time.Time{})); err != nil {
		_ = conn.Close()
		return nil, err
	}
	early := io.LimitReader(buffered, int64(buffered.Reader.Buffered()))
	s := &stream{Conn: conn, reader: io.MultiReader(early, conn)}
	if serving, ok := r.Context().Value(servingKey{}).(context.Context); ok {
		s.detach = context.AfterFunc(serving, func() { _ = conn.Close() })
	}
	return s, nil
}
