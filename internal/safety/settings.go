package safety

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Settings act on the whole cluster. The core only keeps them, and package settings says what they mean.
// A setting is chosen once an operator has set it. Until then it follows the voters' files.
// A new setting is an optional field at the end.
type Settings struct {
	AutoHalt       AutoHalt
	AbandonAfterMS uint64
	// LimitsChosen is of those two.
	LimitsChosen bool
	// Admins is empty until some are agreed.
	Admins       []Admin
	AdminsChosen bool
	// Revoked has the hash of each admin secret that was removed or rotated, oldest first. None is used again.
	Revoked []common.Hash
	Chains  []ChainNodes
	// Key names the key with which the secrets are encrypted, or is zero while there is none.
	Key common.Hash
	// ChosenAtMS is the Unix time of an operator's last change. Each change raises it.
	ChosenAtMS uint64
	// Archived is set while some voter's file may have an archive. It is never chosen.
	Archived bool `rlp:"optional"`
	// Origin is the notice base that the log had when it came to [Rules4], and so to have settings.
	Origin uint64 `rlp:"optional"`
}

// AutoHalt has the limits at which every chain is halted with no operator. A limit of zero is off.
type AutoHalt struct{ CascadeBlocks, Rollbacks, WithinMS uint64 }

// Admin is a credential for the admin listener, with its secret hashed and encrypted.
type Admin struct {
	Name      string
	Role      api.AdminRole
	Hash      common.Hash
	Encrypted []byte
}

// ChainNodes says, encrypted, how a chain or settlement is read.
type ChainNodes struct {
	ID        message.ChainID
	Encrypted []byte
	Chosen    bool
}

// Equal reports whether two settings would be stored alike.
func (s Settings) Equal(other Settings) bool { return bytes.Equal(mustRLP(s), mustRLP(other)) }

// NodesOf returns a chain's entry, if it has one.
func (s Settings) NodesOf(id message.ChainID) (nodes ChainNodes, found bool) {
	if k := s.placeOf(id); k >= 0 {
		return s.Chains[k], true
	}
	return nodes, false
}

func (s Settings) placeOf(id message.ChainID) int {
	return slices.IndexFunc(s.Chains, func(c ChainNodes) bool { return c.ID == id })
}

// WithNodes adds or replaces a chain's entry.
func (s Settings) WithNodes(nodes ChainNodes) Settings {
	s.Chains = slices.Clone(s.Chains)
	if k := s.placeOf(nodes.ID); k >= 0 {
		s.Chains[k] = nodes
	} else {
		s.Chains = append(s.Chains, nodes)
	}
	return s
}

// Configure replaces all the settings. It needs [Rules4].
type Configure struct {
	// After is how many times they had been set when these were chosen, so that no late record undoes a newer one.
	After    uint64
	Settings Settings
}

func (c *Configure) apply(t *step) error {
	settings, changes := t.Settings()
	switch {
	case t.rules < Rules4:
		return fmt.Errorf("%w: settings need rules %d", ErrInvalidRecord, Rules4)
	case changes > 0 && settings.Equal(c.Settings):
		return ErrNoNews
	case c.After != changes:
		return fmt.Errorf("%w: the settings have had %d changes, not %d", ErrStale, changes, c.After)
	}
	t.configured = c
	return nil
}

// addNodes puts the nodes that came with a new chain, if any, among the settings.
func (t *step) addNodes(id message.ChainID, encrypted []byte) error {
	if len(encrypted) == 0 {
		return nil
	}
	if t.rules < Rules4 {
		return fmt.Errorf("%w: encrypted nodes need rules %d", ErrInvalidRecord, Rules4)
	}
	settings, changes := t.Settings()
	old, _ := settings.NodesOf(id) // A restore may have lost the chain, and kept these. No file counts again for that.
	nodes := ChainNodes{ID: id, Encrypted: encrypted, Chosen: old.Chosen}
	t.configured = &Configure{After: changes, Settings: settings.WithNodes(nodes)}
	return nil
}

// Settings returns the agreed settings, and how many times they have been set.
func (s *State) Settings() (settings Settings, changes uint64) {
	if s.configured == nil {
		return Settings{}, 0
	}
	return s.configured.Settings, s.configured.After + 1
}

// AutoHalt returns the agreed limits. Until there are any, each validator goes by its own.
func (s *State) AutoHalt() (limits AutoHalt, agreed bool) {
	if s.configured == nil {
		return limits, false
	}
	settings := &s.configured.Settings
	return settings.AutoHalt, settings.LimitsChosen || settings.AutoHalt != limits
}

// Archived reports whether an archive is agreed to have copies of the log.
func (s *State) Archived() bool { return s.configured != nil && s.configured.Settings.Archived }
