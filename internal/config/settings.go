package config

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/goccy/go-yaml"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Settings is the file that `belay config get` prints, and `belay config apply` takes.
type Settings struct {
	// Version names the settings that the file was got from.
	Version      string        `yaml:"version"`
	Voters       []Voter       `yaml:"voters"`
	Admins       []Admin       `yaml:"admins"`
	AutoHalt     AutoHalt      `yaml:"auto_halt"`
	AbandonAfter time.Duration `yaml:"abandon_after"`
	Settlement   ChainNodes    `yaml:"settlement"`
	// Chains come last, so that a file which was cut short lacks one, and is refused.
	Chains []ChainNodes `yaml:"chains"`
}

// HiddenMark begins what that file has in place of a secret.
const HiddenMark = "<hidden:"

// ChainNodes is the part of a [Chain] that can change. The agreed log has it as JSON, so keep the fields' names.
type ChainNodes struct {
	ID          message.ChainID `yaml:"id"`
	Name        string          `yaml:"name,omitempty" json:",omitempty"`
	Nodes       []string        `yaml:"nodes,omitempty" json:",omitempty"`
	Sequencer   string          `yaml:"sequencer,omitempty" json:",omitempty"`
	Agree       int             `yaml:"agree,omitempty" json:",omitempty"`
	BlockTime   time.Duration   `yaml:"block_time,omitempty" json:",omitempty"`
	RollupNodes []string        `yaml:"rollup_nodes,omitempty" json:",omitempty"`
	Agent       *ChainAgent     `yaml:"agent,omitempty" json:",omitempty"`
}

// Changeable returns a copy of that part.
func (c Chain) Changeable() ChainNodes {
	n := ChainNodes{c.ID, c.Name, slices.Clone(c.Nodes), c.Sequencer, c.Agree, c.BlockTime, slices.Clone(c.RollupNodes), nil}
	if c.Agent != nil {
		n.Agent = new(*c.Agent)
	}
	return n
}

// With returns the chain with that part replaced.
func (c Chain) With(n ChainNodes) Chain {
	c.Name, c.Nodes, c.Sequencer, c.Agree, c.BlockTime = n.Name, n.Nodes, n.Sequencer, n.Agree, n.BlockTime
	c.ID, c.RollupNodes, c.Agent, c.RPC, c.Override = n.ID, n.RollupNodes, n.Agent, "", false
	return c
}

// All returns settlement, and then each chain.
func (s *Settings) All() []*ChainNodes {
	all := []*ChainNodes{&s.Settlement}
	for i := range s.Chains {
		all = append(all, &s.Chains[i])
	}
	return all
}

// Find returns the chain with an ID, which may be settlement, or nil.
func (s *Settings) Find(id message.ChainID) *ChainNodes {
	all := s.All()
	if k := slices.IndexFunc(all, func(c *ChainNodes) bool { return c.ID == id }); k >= 0 {
		return all[k]
	}
	return nil
}

// ParseSettings reads them as they stand. It expands no reference and reads no file, as the text may be a caller's.
func ParseSettings(text []byte) (*Settings, error) { return decode[Settings](text) }

// LoadSettings reads an operator's file, with its references expanded, and each secret's file read.
func LoadSettings(path string) (*Settings, error) {
	return load(path, func(text []byte, dir string) (*Settings, error) {
		s, err := ParseSettings(text)
		if err != nil {
			return nil, err
		}
		errs := []error{References{}.Expand(s, dir)}
		for i := range s.Admins {
			if admin := &s.Admins[i]; admin.SecretFile != "" && admin.Secret == "" {
				errs = append(errs, makeAbsolute(dir, &admin.SecretFile))
				secret, err := ReadSecret(admin.SecretFile)
				admin.Secret, admin.SecretFile, errs = SecretOf(secret), "", append(errs, err)
			}
		}
		return s, errors.Join(errs...)
	})
}

// Marshal returns the text of a file.
func (s *Settings) Marshal() []byte { return mustEncode(s) }

// Line returns one setting's value, as a file could have it on one line.
func Line(value any) string {
	text := mustEncode(value, yaml.Flow(true))
	return string(text[:len(text)-1])
}

func mustEncode(value any, options ...yaml.EncodeOption) []byte {
	text, err := encode(value, options...)
	if err != nil {
		panic(err) // Every field has a type that encodes.
	}
	return text
}

// Check holds the settings to the rules for a validator's file. network has all of each chain that cannot change.
func (s *Settings) Check(network Network) error {
	var p problems
	p.limits(s.AutoHalt, s.AbandonAfter)
	names, secrets := map[string]bool{api.Automatic: true}, map[common.Hash]string{}
	for i, admin := range s.Admins {
		field, secret := fmt.Sprintf("admins[%d]", i), admin.Secret.Bytes()
		p.admin(field, admin, names)
		p.require(admin.SecretFile == "", field, "give secret, as the validator reads no caller's file")
		p.require(secrets[secret] == "" || secret == common.Hash{}, field, "%s has the same secret", secrets[secret])
		secrets[secret] = admin.Name
	}
	isMain := func(a Admin) bool { return a.Name == api.MainAdmin && a.Role == api.RoleAdmin }
	p.require(slices.ContainsFunc(s.Admins, isMain), "admins",
		"keep the credential admin, with the role admin, or every operator could be locked out")

	p.require(s.Settlement.ID == network.Settlement.ID, "settlement.id", "it is %v, and cannot change", network.Settlement.ID)
	p.settlement("settlement", network.Settlement.With(s.Settlement))
	ids := map[message.ChainID]bool{}
	p.chain("settlement", network.Settlement.With(s.Settlement), ids)
	for i, nodes := range s.Chains {
		field, chain := fmt.Sprintf("chains[%d]", i), network.Find(nodes.ID)
		if p.require(chain != nil, field, "the cluster has no chain %v; `belay chains add` adds one", nodes.ID); chain != nil {
			p.chain(field, chain.With(nodes), ids)
		}
	}
	for _, chain := range network.Chains {
		p.require(ids[chain.ID], "chains", "chain %v is missing, and cannot be taken out; `belay chains retire` ends one", chain.ID)
	}
	for _, chain := range s.All() {
		p.chainName("chains", chain.ID, chain.Name, ids)
	}
	return errors.Join(p...)
}
