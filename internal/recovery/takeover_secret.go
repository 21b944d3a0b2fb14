package recovery

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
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
// Releases up to 12f1ce31 used the admin secret if there was no other. A cluster that they gave such a key keeps it.

// TakeoverSecret is a validator's.
type TakeoverSecret struct {
	// Key signs takeovers. It is nil if the validator has no secret at all, as a reader need not.
	Key ed25519.PrivateKey
	// IsAdminSecret is set if the validator has no other. No cluster begins to heed such a key.
	IsAdminSecret bool
}

// ReadTakeoverSecret returns the secret in a validator's file, or else its admin secret.
func ReadTakeoverSecret(cfg *config.Config) (TakeoverSecret, error) {
	admin, err := cfg.MainAdmin().ReadSecret()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return TakeoverSecret{}, err
	}
	secret, err := config.ReadSecret(cfg.TakeoverSecretFile)
	if errors.Is(err, fs.ErrNotExist) {
		secret, err = admin, nil
	}
	return TakeoverSecret{takeoverKeyOf(secret), secret == admin}, err
}

func takeoverKeyOf(secret [32]byte) ed25519.PrivateKey {
	if secret == [32]byte{} {
		return nil
	}
	seed := hmac.New(sha256.New, secret[:])
	seed.Write([]byte("belay takeover key"))
	return ed25519.NewKeyFromSeed(seed.Sum(nil))
}

// KeepSecret copies the admin secret to the takeover secret's file, if the cluster heeds it.
// A secret that was given in no file is put in none.
func (t *Takeover) KeepSecret(cfg *config.Config) {
	secret, err := cfg.MainAdmin().ReadSecret()
	isHeeded := err == nil && safety.PublicKeyOf(takeoverKeyOf(secret)) == t.Replica.Load().HeededKey()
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
	if !snapshot.HasVoter(t.Name) || snapshot.Drill() {
		return nil
	}
	trouble := api.Trouble{Kind: api.TroubleTakeoverSecret, Warning: true, Name: t.Name}
	switch heeded := snapshot.HeededKey(); {
	case heeded == safety.PublicKey{} && t.IsAdminSecret:
		trouble.Text = "The cluster has no takeover secret, so a restore could not stop the old voters."
		trouble.Advice = "Make one with `openssl rand -hex 32 > takeover.hex`, put it beside each voter's configuration, " +
			"and restart the voters one at a time. Then take a new backup."
	case heeded != safety.PublicKey{} && heeded != safety.PublicKeyOf(t.Key):
		trouble.Text = t.Name + " lacks the cluster's takeover secret, so a restore there could not stop the old voters."
		trouble.Advice = "Put another voter's takeover.hex in its takeover_secret_file, and restart it."
	default:
		return nil
	}
	return []api.Trouble{trouble}
}
