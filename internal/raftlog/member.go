package raftlog

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	// Raft's own election timeout is this many times the configured one. It is the
	// fallback for what election.go cannot settle, such as links slower than that.
	raftTimeoutFactor = 10
	// A voter hears of a new leader at once, so its requests rarely need a second try by the clock.
	localPatience = 500 * time.Millisecond
	// A member that is further behind than this is sent the whole database.
	entriesInMemory = 2000
)

func init() {
	// etcd reserves two segments for each member, and every restart makes a member.
	// Its own 64 MB suit far larger logs than this.
	wal.SegmentSizeBytes = 8 << 20
}

// member is one life of a seat's embedded etcd.
type member struct {
	path   string
	etcd   *embed.Etcd
	server *etcdserver.EtcdServer
	raft   raft.Node
	port   *raftPort
	route  *route

	shrinkFailed bool // the supervisor's alone
}

// memberInfo is a line of etcd's member list.
type memberInfo struct {
	ID    uint64
	Name  string
	Voter bool
}

type memberList []memberInfo

func (l memberList) named(name string) memberInfo {
	return l.first(func(m memberInfo) bool { return m.Name == name })
}

func (l memberList) withID(id uint64) memberInfo {
	return l.first(func(m memberInfo) bool { return m.ID == id })
}

// first returns the zero value if no member matches.
func (l memberList) first(match func(memberInfo) bool) memberInfo {
	if i := slices.IndexFunc(l, match); i >= 0 {
		return l[i]
	}
	return memberInfo{}
}

func (l memberList) votes(name string) bool { return l.named(name).Voter }

// quorum reports whether more than half of the voting members pass the test.
func (l memberList) quorum(test func(memberInfo) bool) bool {
	margin := 0
	for _, m := range l {
		if m.Voter && test(m) {
			margin++
		} else if m.Voter {
			margin--
		}
	}
	return margin > 0
}

func (c Config) raftURL(address string) *url.URL {
	if c.TLS != nil {
		return &url.URL{Scheme: "https", Host: address}
	}
	return &url.URL{Scheme: "http", Host: address}
}

// etcdConfig gives etcd no listeners of its own; see raftPort and admitReaders.
func (c Config) etcdConfig(path, raft string) *embed.Config {
	e := embed.NewConfig()
	e.Name, e.Dir = c.Name, path
	e.AdvertisePeerUrls = []url.URL{*c.raftURL(raft)}
	e.ListenPeerUrls, e.ListenClientUrls, e.AdvertiseClientUrls = nil, nil, nil
	e.PeerTLSInfo = c.etcdTLS()
	e.TickMs = uint(max(c.ElectionTimeout.Milliseconds()/4, 1))
	e.ElectionMs = 4 * raftTimeoutFactor * e.TickMs
	e.InitialElectionTickAdvance = false
	e.StrictReconfigCheck = false // it refuses changes for 5 s after any member connects
	e.MaxLearners = maxSeats
	e.MaxRequestBytes = 2 * MaxRecordBytes
	e.QuotaBackendBytes = noQuota
	e.SnapshotCount, e.SnapshotCatchUpEntries = entriesInMemory, entriesInMemory
	e.ZapLoggerBuilder = embed.NewZapLoggerBuilder(etcdLogger(c.Logger))
	return e
}

// startMember starts etcd on a log that createLog or commitAll has just prepared.
// If alone, it removes every other member.
func startMember(cfg Config, path, raft string, alone bool) (*member, error) {
	secured, err := cfg.serverTLS()
	if err != nil {
		return nil, err
	}
	port, err := listenRaft(raft)
	if err != nil {
		return nil, err
	}
	settings := cfg.etcdConfig(path, raft)
	settings.ForceNewCluster = alone
	e, err := embed.StartEtcd(settings)
	if err != nil {
		return nil, errors.Join(err, port.Close())
	}
	port.serve(etcdhttp.NewPeerHandler(e.GetLogger(), e.Server), secured)
	m := &member{path: path, etcd: e, server: e.Server, raft: raftOf(e.Server), port: port}
	m.route = newRoute(localPatience, endpoint{
		kv:     clientv3.NewKVFromKVClient(adapter.KvServerToKvClient(v3rpc.NewKVServer(e.Server)), nil),
		watch:  adapter.WatchServerToWatchClient(v3rpc.NewWatchServer(e.Server)),
		leader: func(context.Context) (string, error) { return m.leader(), nil },
	})
	m.route.newLeader = e.Server.LeaderChangedNotify
	return m, nil
}

func (m *member) id() uint64 { return uint64(m.server.MemberID()) }

func (m *member) leads() bool { return m.server.Lead() == m.id() }

func (m *member) leader() string { return m.members().withID(m.server.Lead()).Name }

// members is the list as far as this member has applied it. It is current only after a linearizable read.
func (m *member) members() memberList {
	var list memberList
	for _, other := range m.server.Cluster().Members() {
		list = append(list, memberInfo{ID: uint64(other.ID), Name: other.Name, Voter: !other.IsLearner})
	}
	return list
}

// handOver gives the leadership to another voter. If that fails they elect one, a little later.
func (m *member) handOver(to uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), m.server.Cfg.ElectionTimeout()/2)
	defer cancel()
	if m.leads() && to != 0 {
		_ = m.server.MoveLeader(ctx, m.id(), to)
	}
}

// stop returns once etcd can write and vote no more.
func (m *member) stop() {
	m.route.close()
	m.server.HardStop() // Close alone would spend seconds on handing over to a dead voter
	m.port.stop()
	m.etcd.Close()
}
