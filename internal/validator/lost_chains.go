package validator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A restore loses the chains that were added since its backup. Each must come back with the anchor that it had: from a lower one,
// history that was trusted would be judged, and finalized blocks could fall with it. Nothing on settlement or on the chain says which
// anchor that was. So every validator notes it beside its configuration, and one that knows no anchor adds no chain unless it is told to.

// chainsNote is the file of added chains.
type chainsNote struct {
	// Network is the hash of the network's key. The note of a cluster that was founded here before counts for nothing.
	Network common.Hash         `json:"network"`
	Chains  []api.AnchoredChain `json:"chains"`
	// Retired is explained in lost_retirements.go.
	Retired []message.ChainID `json:"retired,omitempty"`
}

func chainsNotePath(cfg *config.Config) string { return cfg.Path + ".memory.chains" }

// recallChains returns what a validator has noted of a network's chains.
func recallChains(cfg *config.Config, network *safety.Network) (chainsNote, error) {
	if cfg.Path == "" {
		return chainsNote{}, nil
	}
	var note chainsNote
	text, err := os.ReadFile(chainsNotePath(cfg))
	if err == nil {
		err = json.Unmarshal(text, &note)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return chainsNote{}, fmt.Errorf("%s cannot read %s, which lists the chains that were added: %w. Copy another validator's, or delete it", cfg.Name, chainsNotePath(cfg), err)
	}
	if note.Network != crypto.Keccak256Hash(network.Key[:]) {
		return chainsNote{}, nil
	}
	return note, nil
}

// noteChains brings the note up to date. It keeps the chains that the cluster has lost.
func (v *Validator) noteChains() {
	if v.config.Path == "" {
		return
	}
	v.notingChains.Lock()
	defer v.notingChains.Unlock()
	state := v.replica.Load().State
	noted, err := recallChains(v.config, state.Network())
	note := chainsNote{Network: crypto.Keccak256Hash(state.Network().Key[:]), Chains: lackedBy(state, noted.Chains), Retired: *v.everRetired.Load()}
	for _, spec := range state.Network().Chains {
		if len(spec.Endpoints) > 0 { // A founding chain has none, and is in every backup.
			note.Chains = append(note.Chains, anchored(spec))
		}
	}
	if err == nil && (!slices.EqualFunc(noted.Chains, note.Chains, sameAnchor) || !slices.Equal(noted.Retired, note.Retired)) {
		err = durable.Replace(chainsNotePath(v.config), func(draft *os.File) error { return json.NewEncoder(draft).Encode(note) })
	}
	if err != nil {
		v.logger.Warn("cannot note the added chains beside the configuration; name them in it, or their anchors may be lost in a restore", "error", err)
	}
}

func anchored(spec safety.ChainSpec) api.AnchoredChain {
	return api.AnchoredChain{ChainID: spec.ID, Anchor: spec.Anchor, AnchorTimestamp: hexutil.Uint64(spec.AnchorTime), Voided: spec.Voided}
}

func sameAnchor(a, b api.AnchoredChain) bool {
	return a.ChainID == b.ChainID && a.Anchor == b.Anchor && a.AnchorTimestamp == b.AnchorTimestamp
}

func lackedBy(state *safety.State, chains []api.AnchoredChain) []api.AnchoredChain {
	return slices.DeleteFunc(slices.Clone(chains), func(c api.AnchoredChain) bool {
		_, known := state.IndexOf(c.ChainID)
		return known
	})
}

// lostChains lists the chains that a restored cluster lacks, and that a validator's note or configuration has, while the operator can still add them in time.
func lostChains(cfg *config.Config, state *safety.State) ([]api.AnchoredChain, error) {
	if state.Confirmation() == nil {
		return nil, nil
	}
	note, err := recallChains(cfg, state.Network())
	known := note.Chains
	for _, chain := range cfg.Network.Chains {
		if _, noted := api.FindAnchored(known, chain.ID); !noted {
			known = append(known, anchored(specOf(chain)))
		}
	}
	return lackedBy(state, known), err
}

func (v *Validator) listLostChains(ctx context.Context) ([]api.AnchoredChain, error) {
	snapshot, err := v.read(ctx)
	if err != nil {
		return nil, err
	}
	lost, err := lostChains(v.config, snapshot.State)
	if err != nil {
		return nil, refused("%v", err)
	}
	return append([]api.AnchoredChain{}, lost...), nil
}

// asBefore reports whether a chain that a restored cluster has lost is being added with its old anchor, and then gives it its old voids too.
// It fails for another anchor, and if the validator cannot tell.
func asBefore(cfg *config.Config, state *safety.State, spec *safety.ChainSpec, newAnchor bool) (bool, error) {
	if _, known := state.IndexOf(spec.ID); known || state.Confirmation() == nil {
		return false, nil
	}
	lost, err := lostChains(cfg, state)
	old, found := api.FindAnchored(lost, spec.ID)
	switch {
	case err != nil:
		return false, err
	case !found && !newAnchor:
		return false, errors.New(api.UnknownAnchor)
	case found && !sameAnchor(old, anchored(*spec)):
		return false, fmt.Errorf("before the restore its anchor was block %d, with hash %v and timestamp %d. From any other, finalized blocks could become invalid",
			old.Anchor.Number, old.Anchor.Hash, uint64(old.AnchorTimestamp))
	}
	fresh := slices.DeleteFunc(slices.Clone(spec.Voided), func(hash common.Hash) bool { return slices.Contains(old.Voided, hash) })
	spec.Voided = slices.Concat(old.Voided, fresh)
	return found, nil
}

// withoutLostChains lets a validator start whose file names a lost chain. It takes a quorum to add the chain again.
func withoutLostChains(configured config.Network, state *safety.State) config.Network {
	configured.Chains = slices.DeleteFunc(slices.Clone(configured.Chains), func(c config.Chain) bool {
		_, known := state.IndexOf(c.ID)
		return !known && state.Confirmation() != nil
	})
	return configured
}
