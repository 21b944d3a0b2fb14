package s3test

import (
	"bufio"
	"bytes"
	"io"
	"maps"
	"net"
	"net/http"

	"github.com/meridian-network/belay/test/testnet"
)

// startRelay gives the server its address on the network in memory too, for a test on the fake clock.
func (s *Server) startRelay() {
	listener, err := testnet.Listen(s.addr)
	if err != nil {
		s.t.Fatal(err)
	}
	relay := &http.Server{Handler: http.HandlerFunc(s.pass)}
	go func() { _ = relay.Serve(listener) }()
	s.stopRelay = func() { _, _ = listener.Close(), relay.Close() }
}

// pass has a socket open only while the server has a whole request to answer. The fake clock stands still meanwhile.
func (s *Server) pass(w http.ResponseWriter, r *http.Request) {
	var request bytes.Buffer
	r.Header.Del("Expect")
	orHangUp(r.Write(&request))
	conn, err := net.Dial("tcp", s.addr)
	orHangUp(err)
	defer conn.Close()
	_, _ = request.WriteTo(conn) // The server may refuse it before its end.
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	orHangUp(err)
	maps.Copy(w.Header(), response.Header)
	w.WriteHeader(response.StatusCode)
	_, err = io.Copy(w, response.Body)
	orHangUp(err)
}

func orHangUp(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}
