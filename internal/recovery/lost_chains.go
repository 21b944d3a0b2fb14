package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A restore loses the chains that were added since its backup. Each must come back with the anchor that it had. From a
// lower one, history that was trusted would be judged, and from a higher one an invalid block could be trusted. Nothing on
// settlement or on the chain says which anchor that was. So every validator notes it beside its configuration, and only
// such a note counts. A configuration is written by an operator, so it shows only that there may have been a chain.

// LostChains keeps one validator's note of the added chains, and gathers those of its peers.
type LostChains struct {
	Config  *config.Config
	Logger  *slog.Logger
	Log     *raftlog.Log
	Replica *cluster.Replica
	Peers   cluster.Asker

	// noting is held while the note is written.
	noting sync.Mutex
}

// chainsNote is the file of added chains.
type chainsNote struct {
	// Network is the hash of the network's key. The note of a cluster that was founded here before counts for nothing.
	Network common.Hash  `json:"network"`
	Chains  []knownChain `json:"chains"`
}

func readChainsNote(cfg *config.Config) (note chainsNote, _ error) {
	if cfg.Path == "" {
		return note, nil
	}
	file := notes.Of(cfg).Chains()
	if err := file.Read(&note); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return chainsNote{}, fmt.Errorf("%s cannot read %s, which lists the chains that were added: %w. Copy another validator's, or delete it", cfg.Name, file, err)
	}
	return note, nil
}

// of returns the note, or an empty one if it is not of that network.
func (n chainsNote) of(network *safety.Network) chainsNote {
	if n.Network != crypto.Keccak256Hash(network.Key[:]) {
		return chainsNote{}
	}
	return n
}

// recallChains returns what a validator has noted of a network's chains.
func recallChains(cfg *config.Config, network *safety.Network) (chainsNote, error) {
	note, err := readChainsNote(cfg)
	return note.of(network), err
}

// Note brings the note up to date. It keeps what the cluster has lost, and until the confirmation any other anchor than the cluster's.
func (l *LostChains) Note() {
	if l.Config.Path == "" {
		return
	}
	l.noting.Lock()
	defer l.noting.Unlock()
	state := l.Replica.Load().State
	noted, err := recallChains(l.Config, state.Network())
	note := chainsNote{Network: crypto.Keccak256Hash(state.Network().Key[:]), Chains: lackedBy(state, noted.Chains)}
	for _, spec := range state.Network().Chains {
		if old, found := findKnown(noted.Chains, spec.ID); found && state.Confirmation() != nil && !old.allows(spec) {
			note.Chains = append(note.Chains, old)
		} else if len(spec.Endpoints) > 0 { // A founding chain has none, and is in every backup.
			note.Chains = append(note.Chains, anchored(spec))
		}
	}
	if err == nil && !slices.EqualFunc(noted.Chains, note.Chains, sameNote) {
		err = notes.Of(l.Config).Chains().Replace(note)
	}
	if err != nil {
		l.Logger.Warn("cannot note the added chains beside the configuration; take a backup, as a restore of an older one could not add them again", "error", err)
	}
}

func lackedBy(state *safety.State, chains []knownChain) []knownChain {
	return slices.DeleteFunc(slices.Clone(chains), func(c knownChain) bool {
		_, known := state.IndexOf(c.ChainID)
		return known
	})
}

// ChainsPath gives a validator's [Recollection].
const ChainsPath = "/chains"

// Recollection is what one validator knows of the network's chains apart from the log.
type Recollection struct {
	Name       string
	Note       chainsNote
	Configured []knownChain
	// Trouble says why the note cannot be read.
	Trouble string
}

func recollect(cfg *config.Config) Recollection {
	note, err := readChainsNote(cfg)
	r := Recollection{Name: cfg.Name, Note: note}
	if err != nil {
		r.Trouble = err.Error()
	}
	for _, chain := range cfg.Network.Chains {
		r.Configured = append(r.Configured, anchored(chainspec.Of(chain)))
	}
	return r
}

// Serve answers a peer at [ChainsPath].
func (l *LostChains) Serve(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(recollect(l.Config)) // The asker notices a short body.
}

// Recollections returns this validator's, and then that of every peer which is running, while the cluster waits for the confirmation.
// This one may have been down when a chain was added. Members are asked though they are not heard, as they may just have started.
func (l *LostChains) Recollections(ctx context.Context, state *safety.State) ([]Recollection, error) {
	if state.Confirmation() == nil {
		return nil, nil
	}
	peers := slices.Clone(l.Peers.Health.Peers())
	for _, member := range l.Log.Members() {
		if member.Name != l.Config.Name && !slices.Contains(peers, member.Peer) {
			peers = append(peers, member.Peer)
		}
	}
	var asking sync.WaitGroup
	theirs, errs := make([]Recollection, len(peers)), make([]error, len(peers))
	for k, peer := range peers {
		asking.Go(func() { errs[k] = l.Peers.Ask(ctx, peer, ChainsPath, &theirs[k]) })
	}
	asking.Wait()
	for k, err := range errs {
		if err != nil && !errors.Is(err, cluster.ErrPeerGone) {
			return nil, &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("the validator at %s is alive, and has not said which chains it knows of: %v", peers[k], err)}
		}
	}
	all := append([]Recollection{recollect(l.Config)}, theirs...)
	if name, silent := silentMember(all, l.Log.Members()); silent {
		return nil, &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf("%s has not said which chains it knows of. Start it, or give it up with `belay members remove` if it is a voter, and then `belay members revoke`", name)}
	}
	return all, nil
}

// silentMember finds a voter, or a reader that has joined since the restore, that has not answered.
// One that is only paused seems to be gone, and may be the only one whose machine has the note of a chain.
func silentMember(answers []Recollection, members []raftlog.Member) (name string, found bool) {
	for _, member := range members {
		if !slices.ContainsFunc(answers, func(r Recollection) bool { return r.Name == member.Name }) {
			return member.Name, true
		}
	}
	return "", false
}

// lostChains lists the chains that a restored cluster lacks, and that some validator's note has, until the confirmation.
//
// It fails if the notes give a chain two anchors, as when it was given up and added anew while one validator was down.
// Nothing says which is the later: the new one may be higher or lower.
func lostChains(state *safety.State, from ...Recollection) (all []knownChain, _ error) {
	if state.Confirmation() == nil {
		return nil, nil
	}
	names := map[message.ChainID]string{}
	for _, r := range from {
		if r.Trouble != "" {
			return nil, errors.New(r.Trouble)
		}
		for _, chain := range lackedBy(state, r.Note.of(state.Network()).Chains) {
			if first, listed := findKnown(all, chain.ChainID); !listed {
				all, names[chain.ChainID] = append(all, chain), r.Name
			} else if !sameAnchor(first, chain) {
				return nil, fmt.Errorf("chain %s has had two anchors: %s knows block %v, and %s block %v. "+
					"From any but the last, finalized blocks could become invalid. At each validator that missed its last "+
					"`belay chains add`, take the chain out of its .memory.chains file",
					chain.ChainID, names[chain.ChainID], first.Anchor, r.Name, chain.Anchor)
			} else if first.Terms == nil {
				all[slices.IndexFunc(all, chain.isOf)].Terms = chain.Terms
			}
		}
	}
	return all, nil
}

// agreesWith fails if the note gives a chain another anchor than a restored state does. `belay restore` can ask no peer, and may have gone by an old file.
func (r Recollection) agreesWith(state *safety.State) error {
	for _, spec := range state.Network().Chains {
		noted, found := findKnown(r.Note.of(state.Network()).Chains, spec.ID)
		if found && !sameAnchor(noted, anchored(spec)) {
			return fmt.Errorf("chain %s has had two anchors: the restored cluster has block %v, and %s knows block %v. From any but the last, finalized blocks could become invalid. "+
				"If %[3]s missed its last `belay chains add`, take the chain out of that validator's .memory.chains file. "+
				"Otherwise restore again, at that validator, from a backup that has that anchor or lacks the chain", spec.ID, spec.Anchor, r.Name, noted.Anchor)
		}
		if found && !noted.allows(spec) {
			return fmt.Errorf("chain %s is %v in the restored cluster, and %s knows it as %v. Finalized answers could change. "+
				"If %[3]s missed its last `belay chains add`, take the chain out of that validator's .memory.chains file. "+
				"Otherwise restore again, and add the chain as it was", spec.ID, termsOf(spec), r.Name, noted.Terms)
		}
	}
	return nil
}

// List returns the chains that a restored cluster has yet to add again.
func (l *LostChains) List(ctx context.Context, state *safety.State) ([]api.AnchoredChain, error) {
	from, err := l.Recollections(ctx, state)
	if err != nil {
		return nil, err
	}
	lost, err := lostChains(state, from...)
	if err != nil {
		return nil, caller.Refused("%v", err)
	}
	anchors := []api.AnchoredChain{}
	for _, chain := range lost {
		anchors = append(anchors, chain.AnchoredChain)
	}
	return anchors, nil
}

// AsBefore reports whether a chain that a restored cluster has lost is being added with its old anchor, and then gives it its old voids too.
// It fails for another anchor or other terms, and for any chain with no note while that may be a lost one.
func AsBefore(state *safety.State, spec *safety.ChainSpec, from ...Recollection) (bool, error) {
	if _, known := state.IndexOf(spec.ID); known {
		return false, nil
	} else if state.Confirmation() == nil {
		return false, mayAddAsNew(state)
	}
	lost, err := lostChains(state, from...)
	old, found := findKnown(lost, spec.ID)
	switch {
	case err != nil:
		return false, err
	case !found:
		return false, errUnknownAnchor
	case !sameAnchor(old, anchored(*spec)):
		return false, fmt.Errorf("before the restore its anchor was block %d, with hash %v and timestamp %d. From any other, finalized blocks could become invalid",
			old.Anchor.Number, old.Anchor.Hash, uint64(old.AnchorTimestamp))
	case !old.allows(*spec):
		return false, fmt.Errorf("before the restore it was %v, and now it would be %v. Finalized answers could change. "+
			"Give it `derived` and `activation` as before", old.Terms, termsOf(*spec))
	}
	fresh := slices.DeleteFunc(slices.Clone(spec.Voided), func(hash common.Hash) bool { return slices.Contains(old.Voided, hash) })
	spec.Voided = slices.Concat(old.Voided, fresh)
	return true, nil
}

var errUnknownAnchor = errors.New(api.UnknownAnchor)

func mayAddAsNew(state *safety.State) error {
	behind, found := state.ChainBehindRestore()
	if !found {
		return nil
	}
	return fmt.Errorf("the restore may have lost it, and from a new anchor finalized answers could change. "+
		"If the cluster had it, put a validator's *.memory.chains file that lists it back, run `belay recover`, and add it "+
		"before you confirm. Otherwise wait until chain %s has finalized a block from after the confirmation, or is retired",
		state.Chain(behind).ID())
}

// WithoutLostChains lets a validator start whose file names a lost chain. It takes a quorum to add the chain again.
func WithoutLostChains(configured config.Network, state *safety.State) config.Network {
	configured.Chains = slices.DeleteFunc(slices.Clone(configured.Chains), func(c config.Chain) bool {
		_, known := state.IndexOf(c.ID)
		return !known && state.Confirmation() != nil
	})
	return configured
}

// MayConfirm fails if the lost log may have changed something for want of which the confirmation would make sound blocks invalid.
func MayConfirm(state *safety.State, from []Recollection, stillAbandoned []message.ChainID) error {
	for _, r := range from {
		if err := r.agreesWith(state); err != nil {
			return err
		}
		lost, err := lostChains(state, r)
		if err != nil {
			return err
		}
		if lost = append(lost, lackedBy(state, r.Configured)...); len(lost) == 0 {
			continue
		}
		return fmt.Errorf("%s knows of chain %s, which the backup lacks, so no block that consumed from it could be judged. Add it with `belay chains add`. "+
			"To give it up instead, take just that chain out of that validator's configuration and of the .memory.chains file beside it, and restart it. "+
			"Do not delete that file, as it may list more", r.Name, lost[0].ChainID)
	}
	for i := range state.Network().Chains {
		if c := state.Chain(i); c.Abandoned() && !c.Retired() && !slices.Contains(stillAbandoned, c.ID()) {
			return fmt.Errorf("chain %s is abandoned in the backup, and may have come back since. Every block that waits for it would be invalid for ever. "+
				"If it came back, or you cannot tell, run `belay chains readmit %[1]s` first, which undoes nothing. Otherwise confirm with --still-abandoned %[1]s", c.ID())
		}
	}
	return nil
}
