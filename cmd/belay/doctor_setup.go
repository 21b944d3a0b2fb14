package main

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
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
	readable := func(subject string, credential config.Admin) {
		all = append(all, probe{subject, func(context.Context) (string, error) {
			_, err := credential.ReadSecret()
			return cmp.Or(credential.SecretFile, "it is given in the configuration"), err
		}})
	}
	if !absent(cfg.TakeoverSecretFile) {
		readable("takeover secret", config.Admin{SecretFile: cfg.TakeoverSecretFile})
	}
	for _, admin := range cfg.Admins {
		readable("credential "+admin.Name, admin)
	}
	return all
}
