package config

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/goccy/go-yaml"

	"github.com/meridian-network/belay/message"
)

// The ports that a validator uses unless told otherwise.
const (
	RPCPort = 9650 + iota
	AdminPort
	PeerPort
)

// Defaults that commands share with the file.
const (
	DefaultCluster    = "belay"
	DefaultSecretFile = "jwt.hex"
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
	c.fillDefaults()
	paths := []*string{&c.DataDir, &c.JWTSecretFile}
	if c.TLS != nil {
		paths = append(paths, &c.TLS.CAFile, &c.TLS.CertFile, &c.TLS.KeyFile)
	}
	if c.Listen.TLS != nil {
		paths = append(paths, &c.Listen.TLS.CertFile, &c.Listen.TLS.KeyFile)
	}
	if c.Archive != nil {
		paths = append(paths, &c.Archive.CredentialsFile)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	if err := c.check(); err != nil {
		return nil, err
	}
	c.Network.modernize()
	return c, nil
}

// decode reads a file's text as it stands, with no defaults and no checks.
func decode[File any](text []byte, options ...yaml.DecodeOption) (*File, error) {
	c := new(File)
	options = append(options, yaml.Strict(), verbatim[common.Hash](), verbatim[common.Address](), verbatim[message.ChainID]())
	if err := yaml.UnmarshalWithOptions(text, c, options...); err != nil {
		// The parser would quote the lines around the mistake, and a node's URL often holds a secret.
		return nil, errors.New(hideURLs(yaml.FormatError(err, false, false)))
	}
	return c, nil
}

// verbatim decodes a type from its text as written. YAML would first take a small hash for a number.
func verbatim[T any, P interface {
	*T
	encoding.TextUnmarshaler
}]() yaml.DecodeOption {
	return yaml.CustomUnmarshaler(func(to *T, text []byte) error {
		text, _, _ = bytes.Cut(text, []byte("#"))
		text = bytes.Trim(text, "\"' \t\r\n")
		if bytes.Contains(text, []byte("://")) { // The type's own error might quote a piece of it, which nothing would know for a URL.
			return fmt.Errorf("%s is a URL, where a number, a hash or an address belongs", text)
		}
		if err := P(to).UnmarshalText(text); err != nil {
			return fmt.Errorf("%s: %w", text, err)
		}
		return nil
	})
}

// Marshal returns the text of a file, with chain IDs in decimal as people know them.
func (c *Config) Marshal() ([]byte, error) { return encode(c) }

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
	fill(&c.Listen.RPC, loopback(RPCPort))
	fill(&c.Listen.Admin, loopback(AdminPort))
	fill(&c.Listen.Peer, cmp.Or(own.Peer, loopback(PeerPort)))
	fill(&c.Network.ExpiryWindow, message.DefaultExpiryWindowSeconds*time.Second)
	fill(&c.Tuning.IndexBudgetMB, 64<<10)
	fill(&c.Tuning.HeadPollsPerSecond, 500)
}

func fill[T comparable](field *T, fallback T) { *field = cmp.Or(*field, fallback) }
