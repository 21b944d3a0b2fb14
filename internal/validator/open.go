package validator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/blockstream"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/ingest/watch"
	"github.com/meridian-network/belay/internal/join"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/operator"
	"github.com/meridian-network/belay/internal/operator/autohalt"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/query"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/internal/retention"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/settings"
)

// cutOffAfter is how long ago the quorum may last have been asked in time. It is asked five times a second.
const cutOffAfter = check.QuorumTimeout + 250*time.Millisecond

// open builds every part that needs no chain, each whole and from those before it. None runs yet. A part that must call
// a later one is given a method of the validator. The rest are built by [Validator.follow].
func open(
	on machine.Machine, current *latest.Value[config.Config], logger *slog.Logger,
	door rpc.Options, secret recovery.TakeoverSecret,
) (*Validator, error) {
	cfg := new(current.Load())
	transport, err := peer.New(cfg.Cluster, cfg.TLS)
	if err != nil {
		return nil, err
	}
	ownHost, _, _ := net.SplitHostPort(cfg.PeerAddress())
	transport.Hosts, transport.Machine = append([]string{ownHost}, cfg.Listen.Hosts...), on
	transport.BlockBytes = cfg.Tuning.MaxBlockLogs * logindex.PageBytes / logindex.PageEntries
	transport.KnownAs(peer.Identity{Name: cfg.Name, Host: ownHost})
	v := &Validator{
		config: cfg, current: current, logger: logger, transport: transport, peerMux: http.NewServeMux(),
		nodeLimits: ethrpc.NewLimits(cfg.Tuning, cfg.LimitsInForce().NodeBytes()), tripwire: autohalt.New(cfg.AutoHalt),
	}
	v.nodeLimits.SpoolDir, v.nodeLimits.Machine = cfg.DataDir, on
	v.mesh = peer.NewMesh(transport, cfg.Name, v.peerMux)
	v.metrics = newMetrics(v)
	v.timeline.Store(new(diagnosis.Timeline))
	v.ignoredHalts.note(v.recallTroubles().IgnoredHalts)
	if err := v.openLog(secret); err != nil {
		return nil, err
	}
	v.buildDoor(door)
	v.buildCluster(secret)
	v.buildOperator(secret)
	v.checker = check.New(check.Options{
		Replica: v.replica, Confirmer: v.confirmer, Sources: v.sources, Usable: v.quorum.Usable, AwaitsAHalt: v.AwaitsAHalt,
	})
	v.Explainer = &query.Explainer{
		Settlement: cfg.Network.Settlement.ID, Replica: v.replica, Quorum: v.quorum, Checker: v.checker,
		Transfers: v.transfers, Sources: v.sources,
	}
	v.Source = &blockstream.Source{
		Replica: v.replica, Quorum: v.quorum, Checker: v.checker, AwaitNotice: v.logCopy.AwaitNotice,
	}
	v.reportSetup()
	v.reportCertificates(door.TLS)
	v.reportTroubles(v.settings.Troubles)
	v.reportTroubles(v.PromotionTroubles)
	v.reportCatchingUp()
	v.reportCounters()
	return v, nil
}

func (v *Validator) openLog(secret recovery.TakeoverSecret) (err error) {
	cfg := recovery.LogConfig(v.config)
	if err := v.foundIfAlone(cfg); err != nil {
		return err
	}
	cfg.Mux, cfg.Mesh, cfg.Transport, cfg.Logger = v.peerMux, v.mesh, v.transport, v.logger
	cfg.ReaderMay, cfg.Urgent = safety.Observes, safety.IsUrgent
	// The log calls these only during a change that the operator has asked of it.
	cfg.BeforeVotersChange = func(ctx context.Context) error { return v.ConfirmVoters(ctx) }
	cfg.AfterRemoval = func(ctx context.Context, name string) error { return v.RevokeIfStopped(ctx, name) }
	v.log, v.replica, v.logCopy, err = recovery.OpenLog(cfg, recovery.LogOptions{
		Archive: v.config.Archive, Signer: secret.Key, Observer: observer{v}, Digests: v.lostDigests,
		Peers: func() cluster.Asker { return v.exchange.Asker },
	})
	return err
}

// foundIfAlone founds a lone validator that has no log. It has no cluster that it could be mistaken for a member of.
func (v *Validator) foundIfAlone(cfg raftlog.Config) error {
	if _, err := os.Stat(cfg.Dir); !v.config.Alone() || !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	// An empty memory_dir shows nothing, as it may be a volume that is missing too.
	if v.config.MemoryDir != "" || !raftlog.NeverRan(cfg) {
		return fmt.Errorf("%s is missing, and this validator may have run before. Put that folder back. If it is lost, and the cluster has other voters, "+
			"list them all under `voters`, and this one rejoins. Only if there are none, restore a backup, or run `belay found` to begin a new cluster", cfg.Dir)
	}
	v.logger.Info("founding a cluster of one", "data_dir", v.config.DataDir)
	return raftlog.Found(cfg)
}

func (v *Validator) buildDoor(door rpc.Options) {
	door.Registry, door.Log, door.ChainNames = v.metrics.registry, v.logger, v.chainNames
	door.MoreMetrics = append(door.MoreMetrics, v.metrics.gauges)
	door.Starting, door.ShortOfCPU = func() bool { return !v.follows() }, v.shortOfCPU
	door.Place = v.place
	door.IsRevoked = func(ctx context.Context, c rpc.Credential, arrived time.Time) bool {
		return v.settings.IsRevoked(ctx, settings.Credential(c), arrived)
	}
	v.server = rpc.New(v, door)
}

func (v *Validator) setCredentials(all []settings.Credential) {
	var credentials []rpc.Credential
	for _, c := range all {
		credentials = append(credentials, rpc.Credential(c))
	}
	v.server.SetCredentials(credentials...)
	v.logger.Info("the admin listener has new credentials", "in_force", rpc.Describe(credentials))
}

// buildCluster builds the parts that talk to the other validators.
func (v *Validator) buildCluster(secret recovery.TakeoverSecret) {
	cfg := v.config
	v.confirmer = cluster.NewConfirmer(cfg.Name, v.replica, v.log.Admission, v.mesh)
	v.health = cluster.NewHealth(cluster.HealthOptions{
		Version: Version(), Name: cfg.Name, RPC: cfg.PublicAddress(), Replica: v.replica, Members: v.log.Members,
		Mesh: v.mesh, Logger: v.logger, Caught: v.caught, Overloaded: v.server.Overloaded,
		ArrivedWithin: v.mesh.ArrivedWithin, IsFull: v.mesh.IsFull,
		CutOff:    func() bool { return time.Since(v.confirmer.Last()) > cutOffAfter },
		DiskFails: func() bool { return v.log.DiskProblem() != "" },
	})
	v.quorum = &quorum.Access{
		Replica: v.replica, Confirmer: v.confirmer, Health: v.health, AwaitCopy: v.logCopy.AwaitActs, Ready: v.follows,
	}
	peers := cluster.Asker{Health: v.health, Transport: v.transport}
	v.settings = settings.New(settings.Options{
		Config: cfg, Keys: settings.KeysOf(secret.Key), TakeoverKey: safety.PublicKeyOf(secret.Key), Logger: v.logger,
		Members: v.log.Members, Replica: v.replica, Quorum: v.quorum, Peers: peers, OnCredentials: v.setCredentials,
	}, v.peerMux)
	v.exchange = watch.NewExchange(watch.ExchangeOptions{
		Config: cfg, Replica: v.replica, Asker: peers, AbandonAfter: v.settings.AbandonAfter,
		Machine: v.transport.Machine, Watchers: v.watchers,
	}, v.peerMux)
	v.transfers = v.newTransfers()
	v.keeper = &retention.Keeper{
		Name: cfg.Name, Log: v.log, Replica: v.replica, Quorum: v.quorum, Transport: v.transport, Sources: v.sources,
	}
	v.peerMux.HandleFunc("GET "+retention.CopyingPath, v.keeper.ServeCopying)
	v.peerMux.HandleFunc("GET "+retention.SharePath, v.keeper.ServeShare)
	v.peerMux.HandleFunc("GET "+retention.RoomPath, v.keeper.ServeRoom)
	v.peerMux.HandleFunc("GET "+retention.HoldingsPath, v.keeper.ServeHoldings)
}

// buildOperator builds the operator, and the parts that a restored cluster waits for.
func (v *Validator) buildOperator(secret recovery.TakeoverSecret) {
	v.takeover = &recovery.Takeover{
		TakeoverSecret: secret, Name: v.config.Name, Logger: v.logger, Replica: v.replica, Quorum: v.quorum,
	}
	v.lostChains = &recovery.LostChains{
		Config: v.config, Logger: v.logger, Log: v.log, Replica: v.replica, Peers: v.exchange.Asker,
	}
	v.Operator = operator.New(operator.Options{
		Config: v.config, Logger: v.logger, Log: v.log, Replica: v.replica, Health: v.health, Quorum: v.quorum,
		Tripwire: v.tripwire, Exchange: v.exchange, Sources: v.sources, Settings: v.settings,
		LostChains: v.lostChains, Takeover: v.takeover, LogCopy: v.logCopy,
		BackupUndone: v.transfers.Backup, Node: v.Node, Admins: v.server.Admins, ChainNames: v.chainNames,
		Seed: v.settings.Seed, CheckCopied: v.keeper.CheckCopied, CheckLeaving: v.keeper.CheckLeaving, CheckRoom: v.keeper.CheckRoom,
	})
	v.server.HandleOperations(v.Operator)
	v.transport.Newcomers = http.HandlerFunc(v.ServeJoin)
	v.renewer = join.Renewer{Files: v.config.TLS, Transport: v.transport, Members: v.log.Members, Logger: v.logger}
	v.peerMux.HandleFunc("POST "+join.RenewPath, v.renewer.Serve)
	v.peerMux.HandleFunc("GET "+recovery.StoredPath, v.logCopy.ServeStored)
	v.peerMux.HandleFunc("GET "+recovery.ChainsPath, v.lostChains.Serve)
	v.peerMux.HandleFunc("GET "+recovery.LostFinalityPath, v.ServeLostFinality)
	v.peerMux.HandleFunc("POST "+operator.NodeTestPath, v.ServeNodeTest)
}
