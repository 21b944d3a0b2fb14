package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/chainspec"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/settings"
	"github.com/meridian-network/belay/message"
)

// These name the two commands in the record of acts.
const restoreMethod, recoverMethod = "restore", "recover"

// Restoration takes a stopped cluster back to an earlier state of its log. The cluster
// comes up halted, and decides nothing until its chains are confirmed.
type Restoration struct {
	Config *config.Config
	// By and Reason are for the record of acts.
	By, Reason string
	Logger     *slog.Logger
	// Skipped lists chains that are not to be compared with their batches, as their nodes are down.
	Skipped []message.ChainID
	// Drill is set for a rehearsal beside the real cluster, which it must not harm.
	Drill bool
	// ForgetSecrets has the cluster heed this voter's takeover secret, in place of the one that it had.
	ForgetSecrets bool
	// Takeover, unless nil, is given the data of the transaction that stops the old voters, or nil if none can.
	Takeover func(code hexutil.Bytes)
	// Copy names the archive's copy of the log to go on from, or is [NoCopy]. If it is empty, the latest is taken.
	Copy string
	// Approve is given the posted branches that the chains have left. They are voided if it returns nil, and otherwise nothing changes.
	Approve func([]provision.Left) error

	// recovers is set if the saved log is the voter's own, and no backup.
	recovers bool
	// sole is [safety.Restored.Sole]. It is known once the log has been chosen.
	sole bool
	// settings is known once they have been restored. Config then has the nodes in force.
	settings settings.Restored
}

// FromBackup makes a backup the cluster's log, or a later copy from the archive.
func (r Restoration) FromBackup(ctx context.Context, backup io.Reader) error {
	rest := bufio.NewReader(backup)
	amend := r.withUndone(rest, r.amend(ctx, restoreMethod, "restored from a backup"))
	return raftlog.Restore(ctx, r.fromLatestCopy(), rest, amend)
}

// FromVoter goes on from one voter's log after most voters are lost.
func (r Restoration) FromVoter(ctx context.Context) (raftlog.Loss, error) {
	r.recovers = true
	return raftlog.Recover(ctx, r.fromLatestCopy(), r.amend(ctx, recoverMethod, "recovered from a lost majority"))
}

// PlanRecovery says what [Restoration.FromVoter] may lose, and changes nothing.
func (r Restoration) PlanRecovery(ctx context.Context) (raftlog.Loss, error) {
	r.recovers = true
	return raftlog.PlanRecovery(ctx, r.fromLatestCopy())
}

func (r *Restoration) amend(ctx context.Context, command, what string) raftlog.Amend {
	return func(saved raftlog.Contents) (raftlog.Contents, error) {
		state, err := stateOf(saved)
		if err == nil && slices.Contains(r.Skipped, r.Config.Network.Settlement.ID) {
			err = errors.New("nothing was changed, as settlement cannot be skipped: no cluster answers without it")
		}
		ofDrill := err == nil && state.Drill()
		var logged safety.Settings
		if err == nil {
			logged = settings.LoggedIn(state)
			state = state.WithLatestRules(uint64(time.Now().Unix()))
			record := restoredRecord(state, quorum.Act(r.By, what+"; later halts and notices may be lost"))
			record.Sole = r.sole && !state.TakenOver()
			record.Provisional = r.Copy != "" || r.Config.Archive == nil
			state, err = state.Apply(record)
		}
		if err == nil {
			call := safety.Call{Act: quorum.Act(r.By, r.Reason), Method: command, Validator: r.Config.Name}
			state, err = state.WithAct(call)
		}
		if err == nil {
			state, err = r.takeSettings(state, logged)
		}
		if err == nil {
			state, err = r.addLaterChains(ctx, state)
		}
		if err == nil {
			state, err = r.voidWhatWasLeft(ctx, state)
		}
		if err == nil {
			state, err = r.withTakeover(ctx, state, ofDrill, saved.InPlace)
		}
		if err != nil {
			return raftlog.Contents{}, err
		}
		r.warnOfMissingIndex(state)
		return raftlog.Contents{Checkpoint: state.Checkpoint()}, nil
	}
}

// warnOfMissingIndex is for an operator who has moved the whole data folder away. It cannot refuse, as the disk may well be lost, or another have the logs.
func (r Restoration) warnOfMissingIndex(state *safety.State) {
	dir := r.Config.IndexDir()
	if _, err := os.Stat(dir); err == nil {
		return
	}
	for i := range state.Network().Chains {
		if c := state.Chain(i); c.Abandoned() || c.Retired() {
			r.Logger.Warn("this voter has no index, and no node may have this chain's logs; if no other validator or archive has them, put an old index back before you start", "chain", c.ID().String(), "folder", dir)
		}
	}
}

func restoredRecord(state *safety.State, by safety.Act) *safety.Restored {
	base := raftlog.Beyond(state.LatestNotice())
	return &safety.Restored{Act: by, NoticeBase: base, HaltNumber: base, KeepThrough: state.LatestNotice()}
}

// compares reports whether the chain with an index is compared with its batches.
func (r Restoration) compares(state *safety.State, index int) bool {
	c := state.Chain(index)
	return !c.Retired() && !slices.Contains(r.Skipped, c.ID())
}

// takeSettings restores the agreed settings, and goes on with the nodes that those give.
func (r *Restoration) takeSettings(state *safety.State, logged safety.Settings) (*safety.State, error) {
	secret, err := ReadTakeoverSecret(r.Config)
	if err != nil {
		return nil, err
	}
	if err := chainspec.SameNetwork(WithoutLostChains(r.Config.Network, state), state.Network()); err != nil {
		return nil, err
	}
	takesKeys := r.ForgetSecrets || r.Drill || safety.PublicKeyOf(secret.Key) == state.HeededKey()
	saved := settings.Saved{Settings: logged, TakesKeys: takesKeys}
	if state, r.settings, err = settings.Restore(r.Config, settings.KeysOf(secret.Key), state, saved); err != nil {
		return nil, err
	}
	if r.settings.Undecrypted {
		r.Logger.Warn("the agreed nodes and credentials were encrypted under another takeover secret, so only those in " +
			"the files are left; set them with `belay config apply` before you confirm")
	}
	r.Config = &r.settings.Config
	noted, _ := recallChains(r.Config, state.Network()) // The confirmation says if it cannot be read.
	for _, lost := range lackedBy(state, noted.Chains) {
		chain, found := r.settings.Remembered(lost.config())
		if found && r.Config.Network.Find(chain.ID) == nil {
			r.Config.Network.Chains = append(r.Config.Network.Chains, chain)
		}
	}
	return state, nil
}

// addLaterChains adds the configured chains that the saved log lacks, if this voter has noted their anchors.
func (r Restoration) addLaterChains(ctx context.Context, state *safety.State) (*safety.State, error) {
	for _, chain := range r.Config.Network.Chains {
		if _, known := state.IndexOf(chain.ID); known {
			continue
		}
		record, err := r.addition(ctx, state, chain)
		if errors.Is(err, errUnknownAnchor) {
			r.Logger.Warn("the saved log lacks a chain that the configuration names, and this voter has no note of its anchor; "+
				"once the validators run, `belay chains add` asks the others", "chain", chain.ID.String())
			continue
		}
		if err == nil {
			state, err = state.Apply(record)
		}
		if err != nil {
			return nil, fmt.Errorf("adding chain %v: %w\nIf its nodes are down, --skip %[1]v adds it without them", chain.ID, err)
		}
	}
	return state, chainspec.SameNetwork(WithoutLostChains(r.Config.Network, state), state.Network())
}

func (r Restoration) addition(ctx context.Context, state *safety.State, chain config.Chain) (*safety.AddChain, error) {
	settlement, find := r.Config.Network.Settlement, provision.SettledBy
	if slices.Contains(r.Skipped, chain.ID) {
		find = provision.SettledByUnasked
	}
	spec := chainspec.WithNodes(chain)
	if _, err := AsBefore(state, &spec, recollect(r.Config)); err != nil {
		return nil, err
	}
	r.Logger.Info("adding a chain that this voter knows of, and the saved log does not", "chain", chain.ID.String())
	settledBy, err := find(ctx, settlement, chain, r.Logger)
	if err != nil {
		return nil, err
	}
	nodes := ethrpc.New(settlement.Chain, r.Logger)
	defer nodes.Close()
	search := provision.NewBatchSearch(api.ChainRequest{ChainID: chain.ID, SettledBy: hexutil.Uint64(settledBy)})
	record, err := search.Record(ctx, nodes, state, spec)
	if err != nil {
		return nil, err
	}
	return record, r.settings.Conceal(record)
}

// voidWhatWasLeft voids the posted blocks that fell in the history which the saved log lacks.
func (r Restoration) voidWhatWasLeft(ctx context.Context, state *safety.State) (*safety.State, error) {
	network := r.undecided(state)
	if err := provision.AwaitSettlement(ctx, network, r.Logger); err != nil {
		return nil, err
	}
	found, final, err := provision.FindLeftAndFinal(ctx, network, r.Logger)
	if err != nil {
		return nil, fmt.Errorf("looking for posted blocks that the chains have left: %w\nIf its nodes are down, --skip CHAIN goes on without it", err)
	}
	var left []provision.Left
	for _, l := range found {
		void := &safety.Void{ChainID: l.ChainID, Hash: l.First.Hash, Number: l.First.Number, Act: quorum.Act(r.By, "posted, and left by its chain")}
		next, err := state.Apply(&safety.Dated{Record: void, UnixMilli: void.UnixMilli})
		if err == nil && r.indexShowsFinal(state, l) {
			return nil, fmt.Errorf("nothing was changed, as chain %v has left its posted block %v, and this voter's index shows that "+
				"it was finalized. Have the chain go back to it, or go on without its nodes with --skip %[1]v", l.ChainID, l.First)
		} else if err == nil {
			state, left = next, append(left, l)
		} else if !errors.Is(err, safety.ErrNoNews) {
			return nil, err
		}
	}
	return state.WithSettlementFloor(final), r.Approve(left)
}

// undecided returns the network, anchored at what the state has finalized.
func (r Restoration) undecided(state *safety.State) config.Network {
	network := config.Network{Settlement: r.Config.Network.Settlement}
	_, final, _ := state.SettlementHeads()
	since := final.Number
	for i, spec := range state.Network().Chains {
		if c := state.Chain(i); r.compares(state, i) {
			chain, _ := chainspec.Endpoints(r.Config.Network, spec)
			chain.Anchor = config.Anchor{Number: c.Height(api.Finalized)}
			network.Chains = append(network.Chains, chain)
			if oldest, found := c.OldestBatch(); found { // It may be final, and still wait for its sources.
				since = min(since, oldest.Number-1)
			}
		}
	}
	network.Settlement.Anchor = config.Anchor{Number: since}
	return network
}
