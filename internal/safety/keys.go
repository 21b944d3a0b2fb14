package safety

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// maxKeys counts revoked keys too. They are kept, so that a record which arrives twice cannot bring one back.
	// Only a key that is issued keptMillis after one's revocation takes its place. See [keyRing.toForget].
	maxKeys         = 16384
	keptMillis      = 24 * 60 * 60 * 1000
	maxKeyNameBytes = 64
)

// IssueKey lets a sequencer or an entry point identify itself. The log holds only the key's hash.
type IssueKey struct {
	Name string
	// ChainID is zero for an entry point.
	ChainID message.ChainID
	Hash    common.Hash
	Act
}

// RevokeKey ends the key with that hash, for good.
type RevokeKey struct {
	Hash common.Hash
	Act
}

type key struct {
	IssueKey
	Revoked *Act `rlp:"nil"`
}

// keyRing has every key that was issued and is not forgotten, oldest first.
type keyRing struct {
	all     []key
	indexOf map[common.Hash]int
}

func newKeyRing(all []key) keyRing {
	ring := keyRing{all, make(map[common.Hash]int, len(all))}
	for i := range all {
		ring.indexOf[all[i].Hash] = i
	}
	return ring
}

func (r *IssueKey) apply(t *step) error {
	_, issued := t.keys.indexOf[r.Hash]
	_, known := t.indexOf[r.ChainID]
	switch {
	case issued:
		return ErrNoNews
	case !known && r.ChainID != message.ChainID{}:
		return fmt.Errorf("%w: no chain %s", ErrInvalidRecord, r.ChainID)
	case r.Name == "" || len(r.Name) > maxKeyNameBytes || !utf8.ValidString(r.Name):
		return fmt.Errorf("%w: a key needs a name of at most %d bytes", ErrInvalidRecord, maxKeyNameBytes)
	case slices.ContainsFunc(t.keys.all, func(k key) bool { return k.Name == r.Name && k.Revoked == nil }):
		return fmt.Errorf("%w: a key named %q is in force; revoke it, or choose another name", ErrInvalidRecord, r.Name)
	}
	kept := t.keys.all
	if len(kept) >= maxKeys {
		i, found := t.keys.toForget(r.UnixMilli)
		if !found || t.rules < Rules4 {
			return fmt.Errorf("%w: %d keys are in force, or were revoked in the last day", ErrInvalidRecord, maxKeys)
		}
		kept = slices.Concat(kept[:i], kept[i+1:])
	}
	t.keys = newKeyRing(append(slices.Clip(kept), key{IssueKey: *r}))
	return nil
}

// toForget returns the key that ended first, if that was keptMillis before some time.
//
// The ring stays full from then on, and every revoked key that is left has ended later. So the record that issued the
// forgotten one finds no room if it arrives again, however late.
func (ring keyRing) toForget(nowMillis uint64) (index int, found bool) {
	before := nowMillis - min(nowMillis, keptMillis)
	for i, k := range ring.all {
		if k.Revoked == nil {
			continue
		}
		if ended := max(k.UnixMilli, k.Revoked.UnixMilli); ended < before {
			index, found, before = i, true, ended
		}
	}
	return index, found
}

// ForgottenIn returns the hashes of the keys in force that another history may have revoked, and then forgotten.
func (s *State) ForgottenIn(other *State) (hashes []common.Hash) {
	if len(other.keys.all) < maxKeys {
		return nil
	}
	var latest uint64
	for _, k := range other.keys.all {
		latest = max(latest, k.UnixMilli)
	}
	for _, k := range s.keys.all {
		if _, has := other.keys.indexOf[k.Hash]; !has && k.Revoked == nil && k.UnixMilli+keptMillis < latest {
			hashes = append(hashes, k.Hash)
		}
	}
	return hashes
}

func (r *RevokeKey) apply(t *step) error {
	i, issued := t.keys.indexOf[r.Hash]
	switch {
	case !issued:
		return fmt.Errorf("%w: no such key", ErrInvalidRecord)
	case t.keys.all[i].Revoked != nil:
		return ErrNoNews
	}
	t.keys.all = slices.Clone(t.keys.all)
	t.keys.all[i].Revoked = &r.Act
	return nil
}

func (k key) wire() api.Key {
	described := api.Key{Name: k.Name, ChainID: k.ChainID, Hash: k.Hash, Issued: k.Act.wire()}
	if k.Revoked != nil {
		described.Revoked = new(k.Revoked.wire())
	}
	return described
}

// Keys lists every key that was issued and is not forgotten, oldest first.
func (s *State) Keys() []api.Key { return mapped(s.keys.all, key.wire) }

// KeyInForce returns the key with that hash, unless it has been revoked.
func (s *State) KeyInForce(hash common.Hash) (api.Key, bool) {
	if i, issued := s.keys.indexOf[hash]; issued && s.keys.all[i].Revoked == nil {
		return s.keys.all[i].wire(), true
	}
	return api.Key{}, false
}

// IsKeyOf reports whether the key with that hash is in force, and is a chain's.
func (s *State) IsKeyOf(hash common.Hash, chain message.ChainID) bool {
	key, inForce := s.KeyInForce(hash)
	return inForce && key.ChainID == chain
}

// KeyNamed returns the hash of the newest key with that name.
func (s *State) KeyNamed(name string) (hash common.Hash, found bool) {
	for _, k := range slices.Backward(s.keys.all) {
		if k.Name == name {
			return k.Hash, true
		}
	}
	return hash, false
}
