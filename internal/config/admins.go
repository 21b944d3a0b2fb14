package config

import (
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// Admin is a named credential for the admin listener. Give every voter the same list. It counts only until an
// operator first changes the credentials with `belay admins` or `belay config apply`.
type Admin struct {
	// Name says whose it is. The record of acts shows it.
	Name string `yaml:"name"`
	// Role is read, halt, operate or admin. Each may do all that the one before it may.
	Role api.AdminRole `yaml:"role"`
	// SecretFile holds its secret: 32 bytes in hex.
	SecretFile string `yaml:"secret_file,omitempty"`
	// Secret is given in place of SecretFile, usually as a reference such as `${ON_CALL_SECRET}`.
	Secret Secret `yaml:"secret,omitempty"`
}

// Secret is 32 bytes in hex, or in a file a reference to them.
type Secret string

// UnmarshalText takes any text, as a reference has yet to be expanded.
func (s *Secret) UnmarshalText(text []byte) error {
	*s = Secret(text)
	return nil
}

// SecretOf writes a secret in hex.
func SecretOf(secret [32]byte) Secret { return Secret(hex.EncodeToString(secret[:])) }

// Bytes returns the secret, or zero if it is malformed.
func (s Secret) Bytes() common.Hash {
	decoded, err := hex.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(s)), "0x"))
	if err != nil || len(decoded) != common.HashLength {
		return common.Hash{}
	}
	return common.Hash(decoded)
}

// ReadSecret reads a file that holds a [Secret].
func ReadSecret(path string) ([32]byte, error) {
	text, err := os.ReadFile(path)
	secret := Secret(PlainText(text)).Bytes()
	if err == nil && secret == (common.Hash{}) {
		err = fmt.Errorf("%s must hold 32 bytes in hex, which are not all zero", path)
	}
	return secret, err
}

// ReadSecret returns the credential's secret as it is now.
func (a Admin) ReadSecret() ([32]byte, error) {
	if a.Secret != "" {
		return a.Secret.Bytes(), nil
	}
	return ReadSecret(a.SecretFile)
}

// nameSecretFiles reads a credential's `secret: ${file:PATH}` as `secret_file: PATH`, so that deleting the file revokes
// it. A reference that fails would keep the configuration from loading, which leaves every credential in force.
func (c *Config) nameSecretFiles() {
	for i, admin := range c.Admins {
		written := string(admin.Secret)
		path, isFile := strings.CutPrefix(written, "${file:")
		if isFile && referencePattern.FindString(written) == written && admin.SecretFile == "" {
			c.Admins[i].Secret, c.Admins[i].SecretFile = "", strings.TrimSuffix(path, "}")
		}
	}
}

// MainAdmin returns the credential that the admin secret stands for.
func (c *Config) MainAdmin() Admin {
	return Admin{Name: api.MainAdmin, Role: api.RoleAdmin, SecretFile: c.JWTSecretFile, Secret: c.JWTSecret}
}

func (p *problems) admins(c *Config) {
	p.secret("jwt_secret", c.JWTSecret)
	taken := map[string]bool{api.MainAdmin: true, api.Automatic: true}
	for i, admin := range c.Admins {
		p.admin(fmt.Sprintf("admins[%d]", i), admin, taken)
	}
}

func (p *problems) admin(field string, admin Admin, taken map[string]bool) {
	p.name(field+".name", admin.Name)
	p.require(!taken[admin.Name], field+".name", "%q is taken", admin.Name)
	taken[admin.Name] = true
	p.require(slices.Contains(api.AdminRoles, admin.Role), field+".role", "want one of %v", api.AdminRoles)
	p.require((admin.Secret == "") != (admin.SecretFile == ""), field, "give either secret_file or secret")
	p.secret(field+".secret", admin.Secret)
}

func (p *problems) secret(field string, secret Secret) {
	p.require(secret == "" || secret.Bytes() != common.Hash{}, field, "want 32 bytes in hex, which are not all zero")
}
