package join

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/meridian-network/belay/api/direct"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/provision"
)

const (
	attemptTimeout = 10 * time.Second
	attemptPause   = time.Second
	maxReplyBytes  = 16 << 20
)

// Request is what a new machine sends. The reply is a [provision.Folder]. With the status 403, it is the reason for a refusal.
type Request struct {
	Secret [16]byte
	// Signed is a certificate request, which proves that the machine has a key. Its other contents count for nothing.
	Signed []byte
}

// Key returns the public key that the sender has shown to be its own.
func (r Request) Key() (key crypto.PublicKey, encoded []byte, err error) {
	signed, err := x509.ParseCertificateRequest(r.Signed)
	if err != nil {
		return nil, nil, err
	}
	return signed.PublicKey, signed.RawSubjectPublicKeyInfo, signed.CheckSignature()
}

// refusal is an error that another attempt would only repeat.
type refusal struct{ error }

// Redeem spends a token, trying until ctx ends. After a lost reply, the same key may ask again.
func Redeem(ctx context.Context, token Token, key crypto.Signer) (folder provision.Folder, err error) {
	signed, err := x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key)
	if err != nil {
		return nil, err
	}
	body, err := json.Marshal(Request{token.Secret, signed})
	if err != nil {
		return nil, err
	}
	client := direct.Client(&http.Transport{
		DisableKeepAlives: true,
		DialContext: func(dialing context.Context, _, address string) (net.Conn, error) {
			return machine.Of(ctx).Dial(dialing, address, attemptTimeout)
		},
		// The usual check needs the authority's certificate. VerifyConnection takes its place.
		TLSClientConfig: &tls.Config{
			MinVersion: tls.VersionTLS13, ServerName: peer.NewcomerName,
			InsecureSkipVerify: true, VerifyConnection: token.verify, //nolint:gosec // See above.
		},
	})
	client.Timeout = attemptTimeout
	var last error
	for {
		err := post(ctx, client, "https://"+token.Peer+"/", body, &folder)
		if refused, is := errors.AsType[refusal](err); is {
			return nil, fmt.Errorf("%s, at %s: %w", token.Voter, token.Peer, refused)
		}
		if err == nil {
			return folder, nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !sleep.For(ctx, attemptPause) {
			return nil, fmt.Errorf("%s, at %s, has not let this machine join: %w. "+
				"Run the same command again. If that voter has stopped, ask another for a new token", token.Voter, token.Peer, last)
		}
	}
}

// verify fails unless the pinned authority vouches that the other end is the token's voter.
func (t Token) verify(state tls.ConnectionState) error {
	shown, roots := state.PeerCertificates, x509.NewCertPool()
	for _, c := range shown {
		if Pin(c) == t.Authority {
			roots.AddCert(c)
		}
	}
	if _, err := shown[0].Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return refusal{fmt.Errorf("what listens there is not of the token's cluster, or this machine's clock is wrong, so it was sent nothing: %w", err)}
	}
	if name := shown[0].Subject.CommonName; name != t.Voter {
		return refusal{fmt.Errorf("%.64q listens there, so it was sent nothing", name)}
	}
	return nil
}

func post(ctx context.Context, client *http.Client, url string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The wrapper only repeats the URL.
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return json.Unmarshal(text, reply)
	case response.StatusCode == http.StatusForbidden:
		return refusal{errors.New(strings.TrimSpace(string(text)))}
	}
	return errors.New(strings.TrimSpace(string(text)))
}
