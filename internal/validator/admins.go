package validator

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/operator/revocation"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/rpc"
)

// admins keeps the admin listener's credentials as the configuration and the secrets' files have them,
// but for those that most voters have dropped.
type admins struct {
	server *rpc.Server
	logger *slog.Logger
	ledger *revocation.Ledger
	voters func() []raftlog.Member
	// main is the admin secret's.
	main     rpc.Credential
	inForce  []rpc.Credential
	troubles latest.Value[[]api.Trouble]
}

// revocationsPath gives a peer this validator's [revocation.Word].
const revocationsPath = "/revocations"

// keepAdmins puts the credentials in force, and returns the work of reading them again until ctx ends.
func (v *Validator) keepAdmins(ctx context.Context, server *rpc.Server, secret [32]byte) func() error {
	a := &admins{
		server: server, logger: v.logger, voters: v.voters, ledger: revocation.Open(v.config.Name, notes.Of(v.config).Admins()),
		main: rpc.MainCredential(secret), inForce: []rpc.Credential{rpc.MainCredential(secret)},
	}
	a.reread(v.config)
	v.reportTroubles(a.troubles.Load)
	v.peerMux.HandleFunc("GET "+revocationsPath, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(a.ledger.Own()) // The asker notices a short body.
	})
	return func() error {
		var apart sync.WaitGroup // Neither a slow peer nor a slow disk may delay a revocation.
		defer apart.Wait()
		apart.Go(func() { v.keepHearingRevocations(ctx, a.ledger) })
		apart.Go(func() {
			for ok := true; ok; ok = sleep.For(ctx, rereadPace) {
				_ = a.ledger.Save() // It is tried again, and the status says if the folder cannot be written.
			}
		})
		for sleep.For(ctx, rereadPace) {
			a.reread(new(v.current.Load()))
		}
		return nil
	}
}

func (v *Validator) voters() []raftlog.Member {
	return slices.DeleteFunc(v.log.Members(), func(m raftlog.Member) bool { return !m.Voter })
}

func (v *Validator) keepHearingRevocations(ctx context.Context, ledger *revocation.Ledger) {
	for ok := !v.config.Reader(); ok; ok = sleep.For(ctx, rereadPace) {
		var asking sync.WaitGroup
		for _, voter := range v.voters() {
			if voter.Name != v.config.Name {
				asking.Go(func() {
					var word revocation.Word
					if v.exchange.Ask(ctx, voter.Peer, revocationsPath, &word) == nil {
						ledger.Hear(voter.Name, word)
					}
				})
			}
		}
		asking.Wait()
	}
}

// reread drops a named credential that cannot be read. The admin secret stays instead, or nobody might be left to halt.
func (a *admins) reread(cfg *config.Config) {
	var troubles []api.Trouble
	complain := func(name, outcome string, err error) {
		troubles = append(troubles, api.Trouble{
			Kind: api.TroubleCredential, Warning: true, Name: name,
			Text:   fmt.Sprintf("The credential %s %s: %v.", name, outcome, err),
			Advice: "Give it a secret of its own: 32 random bytes in hex. No restart is needed.",
		})
	}
	if secret, err := cfg.MainAdmin().ReadSecret(); err == nil {
		a.main.Secret = secret
	} else if !cfg.Reader() {
		complain(api.MainAdmin, "keeps its last secret", err)
	}
	all := []rpc.Credential{a.main}
	for _, admin := range cfg.Admins {
		secret, err := admin.ReadSecret()
		twin := slices.IndexFunc(all, func(c rpc.Credential) bool { return c.Secret == secret })
		if err == nil && twin >= 0 {
			err = fmt.Errorf("%s has the same secret", all[twin].Name)
		}
		if err != nil {
			complain(admin.Name, "is not in force", err)
		} else {
			all = append(all, rpc.Credential{Name: admin.Name, Role: admin.Role, Secret: secret})
		}
	}
	a.ledger.List(rpc.Describe(all))
	var voters []string
	for _, voter := range a.voters() {
		voters = append(voters, voter.Name)
	}
	for _, d := range a.ledger.Differences(voters) {
		troubles = append(troubles, differenceTrouble(d))
		all = slices.DeleteFunc(all, func(c rpc.Credential) bool { return d.Revoked && c.Describe() == d.Admin })
	}
	a.troubles.Store(troubles)
	if !slices.Equal(all, a.inForce) {
		a.inForce = all
		a.server.SetCredentials(all...)
		a.logger.Info("the admin listener has new credentials", "in_force", rpc.Describe(all))
	}
}

func differenceTrouble(d revocation.Difference) api.Trouble {
	outcome := "It works wherever it is listed."
	if d.Revoked {
		outcome = "Most voters have dropped it, so it works nowhere."
	}
	return api.Trouble{
		Kind: api.TroubleCredentialsDiffer, Warning: true, Name: d.Name,
		Text: fmt.Sprintf("The credential %s at %s is missing, or has another secret or role, at %s. %s",
			d.Name, strings.Join(d.ListedBy, " and "), strings.Join(d.LackedBy, " and "), outcome),
		Advice: "Give every voter the same `admins` and secrets. No restart is needed.",
	}
}
