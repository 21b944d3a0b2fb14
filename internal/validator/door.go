package validator

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/rpc"
)

// doorOptions reads what the configuration says of the public and admin listeners.
func doorOptions(cfg *config.Config) (options rpc.Options, err error) {
	options.JWTSecret, err = cfg.MainAdmin().ReadSecret()
	if err != nil && (!cfg.Reader() || !errors.Is(err, fs.ErrNotExist)) {
		return options, err
	}
	options.Limits = rpc.Limits{MemoryBytes: cfg.LimitsInForce().ClientBytes(), PublicCores: cfg.Limits.PublicCores}
	options.Proxies = admit.Proxies{Networks: cfg.Listen.ProxyNetworks(), Protocol: cfg.Listen.ProxyProtocol}
	options.TrustsNetwork = cfg.InsecurePeers // Whoever is on that network can rewrite the agreed log, and so issue keys.
	options.Sites.Origins = cfg.Listen.Origins
	for _, address := range []string{cfg.Listen.RPC, cfg.Listen.Admin, cfg.PeerAddress(), cfg.PublicAddress()} {
		host, _, _ := net.SplitHostPort(address)
		options.Sites.Hosts = append(options.Sites.Hosts, host)
	}
	options.Sites.Hosts = append(options.Sites.Hosts, cfg.Listen.Hosts...)
	if files := cfg.Listen.TLS; files != nil {
		if options.TLS, err = httpsWith(*files); err != nil {
			return options, fmt.Errorf("listen.tls: %w", err)
		}
	}
	if cfg.Listen.Agents != "" {
		own := config.ListenTLS{CertFile: cfg.TLS.CertFile, KeyFile: cfg.TLS.KeyFile}
		if options.AgentsTLS, err = httpsWith(own); err != nil {
			return options, fmt.Errorf("tls: %w", err)
		}
	}
	return options, nil
}

func httpsWith(files config.ListenTLS) (*tls.Config, error) {
	certificate := &renewable{files: files}
	_, err := certificate.get(nil)
	return &tls.Config{GetCertificate: certificate.get, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}, err
}

// renewable is a certificate whose files may be replaced while the validator runs.
type renewable struct {
	files config.ListenTLS

	mu     sync.Mutex
	last   *tls.Certificate
	readAt time.Time
}

// get reads the files once a second at most. While they do not match, as when one has been replaced, the last pair stays.
func (r *renewable) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.readAt) > time.Second {
		r.readAt = time.Now()
		if certificate, err := tls.LoadX509KeyPair(r.files.CertFile, r.files.KeyFile); err == nil {
			r.last = &certificate
		} else if r.last == nil {
			return nil, err
		}
	}
	return r.last, nil
}

// place returns this validator's among the voters. A reader takes the first one's.
func (v *Validator) place() rpc.Place {
	voters := v.replica.Load().Voters
	own := slices.IndexFunc(voters, func(voter config.Voter) bool { return voter.Name == v.config.Name })
	return rpc.Place{Index: max(0, own), Of: len(voters)}
}
