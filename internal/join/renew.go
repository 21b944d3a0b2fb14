package join

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/raftlog"
)

const (
	// RenewPath gives a member a later certificate, with the name and the key of the one that it shows.
	RenewPath = "/certificate"
	// renewBefore is well ahead of the alert, so that a member may be stopped for most of a year.
	renewBefore = 365 * 24 * time.Hour
	// A certificate is first looked at after firstLook, and then at each renewPace.
	firstLook, renewPace = 10 * time.Second, time.Hour
)

// Renewer keeps one validator's certificate fresh, and renews its peers' if it has the authority's key.
type Renewer struct {
	// Files is nil without TLS.
	Files     *config.TLS
	Transport *peer.Transport
	Members   func() []raftlog.Member
	Logger    *slog.Logger
}

// Run renews the certificate whenever that is due, until ctx ends.
func (r Renewer) Run(ctx context.Context) {
	for wait := firstLook; r.Files != nil && sleep.For(ctx, wait); wait = renewPace {
		if time.Until(r.Transport.CertificateExpiry()) > renewBefore {
			continue
		}
		if err := r.renew(ctx); err != nil {
			r.Logger.Info("the certificate could not be renewed by itself", "error", err)
		} else {
			r.Logger.Info("renewed the certificate", "until", r.Transport.CertificateExpiry().Format(time.DateOnly))
		}
	}
}

func (r Renewer) renew(ctx context.Context) error {
	failures := []error{errors.New("no voter has renewed it")}
	for _, m := range r.Members() {
		if !m.Voter {
			continue
		}
		var renewed provision.Renewed
		err := post(ctx, r.Transport.Client, r.Transport.URL(m.Peer, RenewPath), nil, &renewed)
		if err == nil {
			err = renewed.Install(*r.Files)
		}
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", m.Name, err))
	}
	return errors.Join(failures...)
}

// Serve answers a peer at [RenewPath].
func (r Renewer) Serve(w http.ResponseWriter, request *http.Request) {
	renewed, err := r.renewPeer(request)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	_ = json.NewEncoder(w).Encode(renewed) // The asker notices a short body.
}

func (r Renewer) renewPeer(request *http.Request) (provision.Renewed, error) {
	authority, err := provision.AuthorityBeside(r.Files)
	if err != nil {
		return provision.Renewed{}, err
	}
	shown := request.TLS.PeerCertificates[0]
	if !slices.ContainsFunc(r.Members(), func(m raftlog.Member) bool { return m.Name == shown.Subject.CommonName }) {
		return provision.Renewed{}, errors.New("only a member's certificate is renewed")
	}
	return authority.Renew(shown)
}
