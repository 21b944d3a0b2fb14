package rpc

import (
	"errors"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
)

// Whoever overhears a sequencer's key can roll its chain back. So a key or an admin token counts only if no network
// has carried it in the clear. That cannot unsend it, but no set-up that sends it so ever works.
//
// A request with such a key is served as the public's, so that a sequencer's checks go on while it is put right.

var errTokenInTheClear = errors.New(
	"an admin token from another machine needs HTTPS: set listen.tls, name your TLS proxy in listen.proxies without proxy_protocol, or use a tunnel")

var errKeyInTheClear = &api.Error{
	Code: api.CodeUnauthorized,
	Message: "a key from another machine needs HTTPS: call the validator's listen.agents, which is port 9653 by default, " +
		"or have it set listen.tls, or name your TLS proxy in listen.proxies. With the PROXY protocol, its header must say that it ended TLS",
}

// isExposed reports whether what a connection carries may have been overheard.
func (s *Server) isExposed(conn *admit.Conn, secured bool) bool {
	return !secured && !s.trustsNetwork && !s.proxies.Shelter(conn)
}

// dropExposedKey takes from a sender of the public listener a key that it has sent in the clear.
func (s *Server) dropExposedKey(from *sender, secured bool) {
	if len(from.token) > 0 && s.isExposed(from.conn, secured) {
		from.token, from.sentKeyInTheClear = nil, true
		s.noteExposedCredential(from.conn)
	}
}

func (s *Server) noteExposedCredential(conn *admit.Conn) {
	s.metrics.exposedCredentials.Inc()
	s.exposedCredentialLog.Do(func() {
		s.log.Warn("a client has sent a key or a token in the clear, which is not accepted", "address", conn.RemoteAddr())
	})
}
