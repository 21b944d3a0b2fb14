// Package operator carries out what an operator asks of a cluster, and the two acts that a validator does for one:
// the automatic halt, and the abandon of a chain that stays silent.
//
//	halt.go, halt_keys.go, autohalt    halts
//	route.go                           routes' levels
//	abandon.go, decree.go              abandoning and readmitting a chain, voiding a block, confirming a restore
//	addchain.go, addchain_retired.go   adding a chain
//	members.go                         changing the voters
//	acts.go                            the record of who did what
//	keys.go                            sequencers' keys
//	operations.go                      the admin listener's methods, and the backup
package operator

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/digest"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/operator/autohalt"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/recovery"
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
	// ChainNames says what this validator calls each chain.
	ChainNames func() []api.ChainName
	// CheckCopied refuses a member that lacks logs which only its peers have.
	CheckCopied func(context.Context, api.Member) error
	// CheckLeaving refuses to let a voter leave with what may be the last copy of any other log.
	CheckLeaving func(ctx context.Context, leaving api.Member, staying []api.Member) error
}

// Sources is what an [Operator] needs of the chains.
type Sources struct {
	Settlement    *watch.Watcher
	SettlementRPC *ethrpc.Chain
	Index         *logindex.Index
	// Chains returns the chains followed so far, by index.
	Chains func() []digest.Chain
}

// Operator acts for the operator at one validator.
type Operator struct {
	Options
	sources  atomic.Pointer[Sources]
	abandons abandons
	// retiredReadings has the unfinished ones, by anchor.
	retiredReadings *lru.Cache[common.Hash, retiredReading]
	// historyReadings has each unfinished [Operator.isSoundAbove].
	historyReadings *lru.Cache[anchoring, historyReading]
}

// retryPause comes between two attempts at what needs a quorum, or a peer.
const retryPause = 50 * time.Millisecond

// New returns an operator, which needs its Options before any use, and [Operator.Follow] before a read can succeed.
func New() *Operator {
	return &Operator{
		retiredReadings: lru.NewCache[common.Hash, retiredReading](maxReadings),
		historyReadings: lru.NewCache[anchoring, historyReading](maxReadings),
	}
}

// Follow is called once the validator follows the chains.
func (o *Operator) Follow(sources *Sources) { o.sources.Store(sources) }
