package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/meridian-network/belay/message"
)

// The ports that a validator uses unless told otherwise.
const (
	RPCPort = 9650 + iota
	AdminPort
	PeerPort
	AgentsPort
)

// Defaults that commands share with the file.
const (
	DefaultCluster            = "belay"
	DefaultSecretFile         = "jwt.hex"
	DefaultTakeoverSecretFile = "takeover.hex"
	DefaultIndexBudgetMB      = 64 << 10
)

// Load reads a configuration, fills in its defaults, makes its paths absolute,
// and checks it. An unknown field is an error.
func Load(path string) (*Config, error) {
	c, err := load(path, Parse)
	if err == nil {
		c.Path = path
	}
	return c, err
}

func load[File any](path string, parse func(text []byte, dir string) (*File, error)) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	c, err := parse(text, dir)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Parse is [Load] for the text of a file in dir.
func Parse(text []byte, dir string) (*Config, error) {
	c, err := decode[Config](text)
	if err != nil {
		return nil, err
	}
	c.nameSecretFiles()
	c.References = References{}
	if err := c.References.Expand(c, dir); err != nil {
		return nil, err
	}
	c.fillDefaults()
	if err := errors.Join(makeAbsolute(dir, c.paths()...), c.check()); err != nil {
		return nil, err
	}
	c.Network.modernize()
	return c, nil
}

// LoadAccess is [Load] for a command that only calls the validator. It needs no reference but those in the listeners
// and the admin secret, so that a halt does not fail for want of a provider's key.
func LoadAccess(path string) (*Config, error) {
	return load(path, func(text []byte, dir string) (*Config, error) {
		c, err := decode[Config](text)
		if err != nil {
			return nil, err
		}
		if err := (References{}).Expand([]any{&c.Name, &c.Listen, &c.JWTSecretFile}, dir); err != nil {
			return nil, err
		}
		if (References{}).Expand(&c.JWTSecret, dir) != nil {
			c.JWTSecret = "" // The caller may have a credential of its own.
		}
		c.fillDefaults()
		paths := []*string{&c.JWTSecretFile}
		if c.Listen.TLS != nil {
			paths = append(paths, &c.Listen.TLS.CertFile)
		}
		return c, makeAbsolute(dir, paths...)
	})
}

func (c *Config) paths() []*string {
	paths := []*string{&c.DataDir, &c.MemoryDir, &c.JWTSecretFile, &c.TakeoverSecretFile}
	for i := range c.Admins {
		paths = append(paths, &c.Admins[i].SecretFile)
	}
	if c.TLS != nil {
		paths = append(paths, &c.TLS.CAFile, &c.TLS.CertFile, &c.TLS.KeyFile)
	}
	if c.Listen.TLS != nil {
		paths = append(paths, &c.Listen.TLS.CertFile, &c.Listen.TLS.KeyFile)
	}
	if c.Archive != nil {
		paths = append(paths, &c.Archive.CredentialsFile)
	}
	return paths
}

// Marshal returns the text of a file, with chain IDs in decimal as people know them, and secrets by their references.
func (c *Config) Marshal() ([]byte, error) {
	text, err := encode(c)
	if err != nil || len(c.References) == 0 {
		return text, err
	}
	written, err := decode[Config](text) // This copy shares nothing with c.
	if err != nil {
		return nil, err
	}
	c.References.Contract([]any{&written.Network, &written.JWTSecret, written.Admins, written.Archive})
	return encode(written)
}

func encode(value any, options ...yaml.EncodeOption) ([]byte, error) {
	return yaml.MarshalWithOptions(value, append(options, yaml.IndentSequence(true),
		yaml.CustomMarshaler(func(id message.ChainID) ([]byte, error) { return []byte(id.String()), nil }))...)
}

// Alone reports whether the validator is its own only voter, with no cluster to found or join.
func (c *Config) Alone() bool { return len(c.Voters) == 0 }

// Reader reports whether the file names voters, and this validator is not among them.
func (c *Config) Reader() bool {
	_, votes := c.OwnVoter()
	return !votes && !c.Alone()
}

// OwnVoter returns the validator's own entry among the voters, if it has one.
func (c *Config) OwnVoter() (Voter, bool) {
	for _, voter := range c.Voters {
		if voter.Name == c.Name {
			return voter, true
		}
	}
	return Voter{}, false
}

func (c *Config) fillDefaults() {
	loopback := func(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
	if c.Alone() {
		fill(&c.Name, "validator-0")
	}
	own, _ := c.OwnVoter()
	fill(&c.Cluster, DefaultCluster)
	fill(&c.DataDir, "data")
	fill(&c.JWTSecretFile, DefaultSecretFile)
	fill(&c.TakeoverSecretFile, DefaultTakeoverSecretFile)
	fill(&c.Listen.RPC, loopback(RPCPort))
	fill(&c.Listen.Admin, loopback(AdminPort))
	fill(&c.Listen.Peer, cmp.Or(own.Peer, loopback(PeerPort)))
	fill(&c.Network.ExpiryWindow, message.DefaultExpiryWindowSeconds*time.Second)
	fill(&c.Tuning.IndexBudgetMB, DefaultIndexBudgetMB)
	fill(&c.Tuning.TransfersBudgetMB, 4<<10)
	fill(&c.Tuning.HeadPollsPerSecond, 500)
}

func fill[T comparable](field *T, fallback T) { *field = cmp.Or(*field, fallback) }
