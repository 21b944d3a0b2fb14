package settings

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/absent"
	"github.com/meridian-network/belay/internal/base/openfiles"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
)

// Credential is a secret that opens the admin listener.
type Credential struct {
	Name   string
	Role   api.AdminRole
	Secret [32]byte
}

func (c Credential) hash() common.Hash { return sha256.Sum256(c.Secret[:]) }

// listed returns the credential without its secret.
func (c Credential) listed() safety.Admin {
	return safety.Admin{Name: c.Name, Role: c.Role, Hash: c.hash()}
}

func (k Keys) encryptAdmin(c Credential) safety.Admin {
	admin := c.listed()
	admin.Encrypted = k.admins.encrypt(c.Secret[:])
	return admin
}

func fingerprint(hash common.Hash) string { return hex.EncodeToString(hash[:4]) }

func describe(a safety.Admin) api.Admin {
	return api.Admin{Name: a.Name, Role: a.Role, Fingerprint: fingerprint(a.Hash)}
}

func isMain(a safety.Admin) bool { return a.Name == api.MainAdmin }

func hasSecret(admins []safety.Admin, hash common.Hash) bool {
	return slices.ContainsFunc(admins, func(a safety.Admin) bool { return a.Hash == hash })
}

// lists reports whether some admins include one, with the same name, role and secret.
func lists(admins []safety.Admin, admin safety.Admin) bool {
	return slices.ContainsFunc(admins, func(a safety.Admin) bool {
		return a.Name == admin.Name && a.Role == admin.Role && a.Hash == admin.Hash
	})
}

// File is a validator's configuration, with the secrets that it names.
type File struct {
	Config      config.Config
	credentials []Credential
	// unread says why each of the others is missing, by its name.
	unread [][2]string
	// unsure names those that have never been read, though their files are there.
	unsure []string
}

// Read reads a configuration's secrets. It leaves out a named credential whose file is gone, or holds no secret of its own.
// After any other error a secret stays as it was in the last reading. The admin secret always does, or nobody might be left to halt.
func Read(cfg config.Config, last File) File {
	f := File{Config: cfg}
	for _, admin := range slices.Concat([]config.Admin{cfg.MainAdmin()}, cfg.Admins) {
		secret, err := admin.ReadSecret()
		twin := slices.IndexFunc(f.credentials, func(c Credential) bool { return c.Secret == secret })
		if err == nil && twin >= 0 {
			err = fmt.Errorf("%s has the same secret", f.credentials[twin].Name)
		}
		if err == nil {
			f.credentials = append(f.credentials, Credential{admin.Name, admin.Role, secret})
			continue
		}
		_, isOfDisk := errors.AsType[*fs.PathError](err)
		isUnsure := isOfDisk && !absent.Is(err)
		if kept, had := named(last.credentials, admin.Name); had && (isUnsure || admin.Name == api.MainAdmin) {
			f.credentials = append(f.credentials, Credential{admin.Name, admin.Role, kept.Secret})
		} else if isUnsure {
			f.unsure = append(f.unsure, admin.Name)
		}
		if isNeeded := admin.Name != api.MainAdmin || !cfg.Reader(); isNeeded && !openfiles.RanOut(err) {
			f.unread = append(f.unread, [2]string{admin.Name, err.Error()})
		}
	}
	return f
}

func (f File) main() (_ Credential, found bool) { return named(f.credentials, api.MainAdmin) }

func named(all []Credential, name string) (_ Credential, found bool) {
	if k := slices.IndexFunc(all, func(c Credential) bool { return c.Name == name }); k >= 0 {
		return all[k], true
	}
	return Credential{}, false
}
