package agentlink

import (
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/net/netutil"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// maxAccepted keeps strangers from using up the file descriptors that the batcher needs.
const maxAccepted = 512

// Listen opens an agent's listener for validators.
func Listen(address string, key config.AgentKey) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	secured, err := Secure(listener, key)
	if err != nil {
		_ = listener.Close()
	}
	return secured, err
}

// Secure makes an open listener into an agent's. Its certificate only carries the key, and has no name and no dates.
func Secure(listener net.Listener, key config.AgentKey) (net.Listener, error) {
	signer, template := key.Signer(), new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(corkableListener{netutil.LimitListener(listener, maxAccepted)}, &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}},
		DynamicRecordSizingDisabled: true,
	}), nil
}

// Guard passes on only those requests that have the agent's token, and are about its chain.
func Guard(chain message.ChainID, key config.AgentKey, next http.Handler) http.Handler {
	want := []byte(bearer(key.Token()))
	paths := http.NewServeMux()
	paths.Handle(prefix(chain)+"/", http.StripPrefix(prefix(chain), next))
	paths.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this is the agent of chain "+chain.String()+", with version 1 of the protocol", http.StatusMisdirectedRequest)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), want) != 1 {
			w.Header().Set("Connection", "close")
			http.Error(w, "that is not this agent's token", http.StatusUnauthorized)
			return
		}
		paths.ServeHTTP(w, r)
	})
}

func bearer(token common.Hash) string { return "Bearer " + token.Hex() }
