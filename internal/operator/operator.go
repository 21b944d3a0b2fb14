// Package operator carries out what an operator asks of a cluster, and the two acts that a validator does for one:
// the automatic halt, and the abandon of a chain that stays silent.
//
//	halt.go, halt_keys.go, autohalt    halts
//	settings.go, settings_nodes.go     changing the agreed settings
//	route.go                           routes' levels and ages
//	rebuild_record.go                  the record of a chain's rebuild, which its agents change too
//	abandon.go, decree.go              abandoning and readmitting a chain, voiding a block, confirming a restore
//	addchain.go, addchain_retired.go   adding a chain
//	members.go                         changing the voters
//	invite.go, promotion.go            tokens for new validators, and making voters of those
//	acts.go                            the record of who did what
//	keys.go                            sequencers' keys
//	operations.go                      the backup
package operator

import (
	"context"
	"crypto/sha256"
	"io"
	"log/slog"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/operator/autohalt"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/settings"
)

// Options join an [Operator] to the rest of its validator.
type Options struct {
	Config   *config.Config
	Logger   *slog.Logger
	Log      *raftlog.Log
	Replica  *cluster.Replica
	Health   *cluster.Health
	Quorum   *quorum.Access
	Tripwire *autohalt.Tripwire
	Exchange *watch.Exchange
	Sources  ingest.Current
	Settings *settings.Keeper

	// These three must allow the confirmation of a restore.
	LostChains *recovery.LostChains
	Takeover   *recovery.Takeover
	LogCopy    *recovery.LogCopy

	// BackupUndone writes the blocks that are undone or may yet be, with which a backup ends.
	BackupUndone func(io.Writer) error
	// Node describes this validator and its peers.
	Node func() api.Node
	// Admins lists the credentials that this validator accepts now.
	Admins func() []api.Admin
	// Seed returns the configuration that is in force, for a new validator.
	Seed func() config.Config
	// ChainNames says what this validator calls each chain.
	ChainNames func() []api.ChainName
	// CheckCopied refuses a member that lacks logs which only its peers have.
	CheckCopied func(context.Context, api.Member) error
	// CheckLeaving refuses to let a voter leave with what may be the last copy of any other log.
	CheckLeaving func(ctx context.Context, leaving api.Member, staying []api.Member) error
	// CheckRoom refuses while no voter's disk takes new blocks.
	CheckRoom func(ctx context.Context, members []api.Member) error
}

// Operator acts for the operator at one validator.
type Operator struct {
	Options
	abandons    abandons
	invitations invitations
	// retiredReadings has the unfinished ones, by anchor.
	retiredReadings *lru.Cache[common.Hash, retiredReading]
	// lostReadings says how far down each chain is known to have consumed nothing, by the block at which that began.
	lostReadings *lru.Cache[common.Hash, ethrpc.Header]
}

// retryPause comes between two attempts at what needs a quorum, or a peer.
const retryPause = 50 * time.Millisecond

// New returns an operator.
func New(o Options) *Operator {
	return &Operator{
		Options:         o,
		invitations:     invitations{bySecret: map[[sha256.Size]byte]*invitation{}},
		retiredReadings: lru.NewCache[common.Hash, retiredReading](maxReadings),
		lostReadings:    lru.NewCache[common.Hash, ethrpc.Header](maxReadings),
	}
}

// Run does what a voter does with no operator, until ctx ends: it begins automatic halts, and promotes invited voters.
func (o *Operator) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return o.haltWhenTripped(ctx) })
	group.Go(func() error { o.keepPromoting(ctx); return nil })
	return group.Wait()
}
