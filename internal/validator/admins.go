package validator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/operator"
	"github.com/meridian-network/belay/internal/operator/revocation"
	"github.com/meridian-network/belay/internal/rpc"
)

// admins keeps the admin listener's credentials as the configuration and the secrets' files have them,
// but for those that the voters have revoked.
type admins struct {
	server *rpc.Server
	logger *slog.Logger
	ledger *revocation.Ledger
	name   string
	voters func() []string
	// main is the admin secret's.
	main     rpc.Credential
	inForce  []rpc.Credential
	troubles latest.Value[[]api.Trouble]
}

// keepAdmins puts the credentials in force, and returns the work of reading them again until ctx ends.
func (v *Validator) keepAdmins(ctx context.Context, server *rpc.Server, secret [32]byte) func() error {
	a := &admins{
		server: server, logger: v.logger, name: v.config.Name, voters: v.voterNames, ledger: revocation.Open(notes.Of(v.config).Admins()),
		main: rpc.MainCredential(secret), inForce: []rpc.Credential{rpc.MainCredential(secret)},
	}
	a.reread(v.config)
	v.reportTroubles(a.troubles.Load)
	v.peerMux.HandleFunc("GET "+operator.AdminsPath, a.serveAdmins)
	server.IsRevoked = a.isRevoked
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
	var listed []revocation.Entry
	for _, credential := range all {
		if credential.Secret != [32]byte{} { // A reader may have no admin secret.
			listed = append(listed, revocation.Entry{Admin: credential.Describe()})
		}
	}
	a.ledger.Hear(a.name, listed, time.Now())
	voters := a.voters()
	for _, d := range a.ledger.Differences(voters) {
		troubles = append(troubles, differenceTrouble(d))
	}
	all = slices.DeleteFunc(all, func(c rpc.Credential) bool { return a.ledger.StandingOf(c.Describe(), voters).Revoked })
	a.troubles.Store(troubles)
	if !slices.Equal(all, a.inForce) {
		a.inForce = all
		a.server.SetCredentials(all...)
		a.logger.Info("the admin listener has new credentials", "in_force", rpc.Describe(all))
	}
}
