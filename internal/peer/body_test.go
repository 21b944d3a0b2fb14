package peer

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestAPeerMaySendTheLargestBlockThatTheSettingsAllow(t *testing.T) {
	for blockBytes, isTaken := range map[int64]bool{0: false, 1: true} {
		transport := must(New("a", nil))
		transport.BlockBytes = blockBytes
		listener, read := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error, 1)
		go func() {
			_ = transport.Serve(t.Context(), listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.Copy(io.Discard, r.Body)
				read <- err
			}))
		}()
		body := bytes.NewReader(make([]byte, maxBodyBytes+1))
		if reply, err := transport.Client.Post(transport.URL(listener.Addr().String(), "/"), "", body); err == nil {
			reply.Body.Close()
		}
		if err := <-read; (err == nil) != isTaken {
			t.Errorf("with %d bytes more, the reading gives %v", blockBytes, err)
		}
	}
}
