package recovery

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// A cluster heeds one takeover key for life, so that every backup of it names the key that its heirs heed too.
// Admin secrets are handed to people and rotated, so that key comes from a secret of its own.
// A folder that `belay init` did not give one uses its first admin secret, and keeps a copy of that.

// TakeoverSecret returns a validator's takeover secret.
func TakeoverSecret(cfg *config.Config, adminSecret [32]byte) ([32]byte, error) {
	secret, err := config.ReadSecret(cfg.TakeoverSecretFile)
	if errors.Is(err, fs.ErrNotExist) {
		return adminSecret, nil
	}
	return secret, err
}

// KeepSecret makes that copy, once the cluster heeds it. A secret that was given in no file is put in none.
func (t *Takeover) KeepSecret(cfg *config.Config) {
	secret, err := cfg.MainAdmin().ReadSecret()
	isHeeded := err == nil && safety.PublicKeyOf(TakeoverKeyOf(secret)) == t.Replica.Load().HeededKey()
	if !isHeeded || cfg.JWTSecret != "" {
		return
	}
	if _, err := os.Stat(cfg.TakeoverSecretFile); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err := durable.ReplaceWith(cfg.TakeoverSecretFile, fmt.Appendf(nil, "%x\n", secret)); err != nil {
		t.Logger.Warn("cannot make the takeover secret's file; copy the admin secret there before you rotate that",
			"file", cfg.TakeoverSecretFile, "error", err)
	}
}

// SecretTroubles warns a voter at which a restore could make no takeover.
func (t *Takeover) SecretTroubles() []api.Trouble {
	snapshot := t.Replica.Load()
	heeded := snapshot.HeededKey()
	hasOther := heeded != safety.PublicKey{} && heeded != safety.PublicKeyOf(t.Key)
	if !hasOther || !snapshot.HasVoter(t.Name) || snapshot.Drill() {
		return nil
	}
	return []api.Trouble{{
		Kind: api.TroubleTakeoverSecret, Warning: true, Name: t.Name,
		Text: t.Name + " lacks the cluster's takeover secret, so a restore there could not stop the old voters.",
		Advice: "Put another voter's takeover.hex in its takeover_secret_file, or else the admin secret " +
			"that the cluster first had, and restart it.",
	}}
}
