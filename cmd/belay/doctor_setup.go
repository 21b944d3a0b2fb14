package main

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/recovery"
)

// setupProbes try the folder of the memory files, and the secrets other than the admin secret.
func setupProbes(cfg *config.Config) []probe {
	all := []probe{{"memory folder", func(context.Context) (string, error) {
		folder := filepath.Dir(cfg.MemoryPath())
		if probeWritable(folder) != nil {
			return "", provision.Warnf("%s cannot be written, so nothing would outlast the data folder: set memory_dir", folder)
		}
		return folder, nil
	}}}
	if !cfg.Reader() {
		all = append(all, probe{"takeover secret", func(context.Context) (string, error) {
			if makesItsSecrets(cfg) && absent(cfg.TakeoverSecretFile) {
				return "it will be created at the first start", nil
			}
			return cfg.TakeoverSecretFile, hasOwnTakeoverSecret(cfg)
		}})
	}
	for _, admin := range cfg.Admins {
		all = append(all, probe{"credential " + admin.Name, func(context.Context) (string, error) {
			_, err := admin.ReadSecret()
			return cmp.Or(admin.SecretFile, "it is given in the configuration"), err
		}})
	}
	return all
}

// hasOwnTakeoverSecret gives a warning if a voter has only its admin secret for that.
func hasOwnTakeoverSecret(cfg *config.Config) error {
	if secret, err := recovery.ReadTakeoverSecret(cfg); err != nil || !secret.IsAdminSecret {
		return err
	}
	return provision.Warnf("this voter has no takeover secret other than its admin secret. If an earlier release has run "+
		"the cluster, whoever has that and a backup can stop it, even after a rotation: replace the takeover secret, with "+
		"`belay recover --forget-old-secrets`. Otherwise run `openssl rand -hex 32 > %s`, and copy that file to each voter",
		cfg.TakeoverSecretFile)
}
