package validator

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/rpc"
)

// admins keeps the admin listener's credentials as the configuration and the secrets' files have them.
type admins struct {
	server *rpc.Server
	logger *slog.Logger
	// inForce begins with the admin secret's.
	inForce  []rpc.Credential
	troubles latest.Value[[]api.Trouble]
}

// keepAdmins puts the credentials in force, and returns the work of reading them again until ctx ends.
func (v *Validator) keepAdmins(ctx context.Context, server *rpc.Server, secret [32]byte) func() error {
	a := &admins{server: server, logger: v.logger, inForce: []rpc.Credential{rpc.MainCredential(secret)}}
	a.reread(v.config)
	v.reportTroubles(a.troubles.Load)
	return func() error {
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
	all := []rpc.Credential{a.inForce[0]}
	if secret, err := cfg.MainAdmin().ReadSecret(); err == nil {
		all[0].Secret = secret
	} else if !cfg.Reader() {
		complain(api.MainAdmin, "keeps its last secret", err)
	}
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
	a.troubles.Store(troubles)
	if !slices.Equal(all, a.inForce) {
		a.enforce(all)
	}
}

func (a *admins) enforce(all []rpc.Credential) {
	a.inForce = all
	a.server.SetCredentials(all...)
	var shown []api.Admin
	for _, credential := range all {
		shown = append(shown, credential.Describe())
	}
	a.logger.Info("the admin listener has new credentials", "in_force", shown)
}
