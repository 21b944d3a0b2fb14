package raftlog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
)

const (
	rosterInterval = 250 * time.Millisecond
	rosterPatience = 2 * time.Second
)

// Member is a validator of the cluster.
type Member struct {
	Name, Peer string
	Voter      bool
}

// seats are the voters that the cluster is meant to have. etcd's member list is
// another thing: it changes with every restart.
type seats struct {
	// Version rises with every change. It is 0 for seats taken from the configuration.
	Version uint64
	Voters  []config.Voter
}

func (s seats) find(name string) (config.Voter, bool) {
	i := slices.IndexFunc(s.Voters, func(v config.Voter) bool { return v.Name == name })
	if i < 0 {
		return config.Voter{}, false
	}
	return s.Voters[i], true
}

func (s seats) has(name string) bool {
	_, ok := s.find(name)
	return ok
}

// majority reports whether more than half of the seats pass the test.
func (s seats) majority(test func(name string) bool) bool {
	count := 0
	for _, v := range s.Voters {
		if test(v.Name) {
			count++
		}
	}
	return 2*count > len(s.Voters)
}

// roster is who belongs to the cluster, as last read from the log.
type roster struct {
	seats   seats
	seatsAt int64 // the revision at which they were written
	readers []Member
	leader  string
	heard   time.Time
}

func (k layout) readRoster(ctx context.Context, e endpoint) (roster, error) {
	resp, err := e.kv.Txn(ctx).Then(clientv3.OpGet(k.seats), clientv3.OpGet(k.readers, clientv3.WithPrefix())).Commit()
	if err != nil {
		return roster{}, err
	}
	stored := found(resp.Responses[0])
	r := roster{seatsAt: stored.GetModRevision(), heard: time.Now()}
	for _, kv := range resp.Responses[1].GetResponseRange().GetKvs() {
		reader := Member{Name: strings.TrimPrefix(string(kv.Key), k.readers)}
		if err := decode(kv, &reader.Peer); err != nil {
			return roster{}, err
		}
		r.readers = append(r.readers, reader)
	}
	err = decode(stored, &r.seats)
	return r, err
}

// Members lists the voters and then the readers, as of a moment ago.
func (l *Log) Members() []Member {
	seated := l.folder.state.Load().Seats
	var members []Member
	for _, v := range seated.Voters {
		members = append(members, Member{Name: v.Name, Peer: v.Peer, Voter: true})
	}
	for _, reader := range l.roster.Load().readers {
		if !seated.has(reader.Name) {
			members = append(members, reader)
		}
	}
	return members
}

// RemoveReader forgets a reader that has been stopped. A running one registers again.
func (l *Log) RemoveReader(ctx context.Context, name string) error {
	r, err := ask(ctx, l, l.keys.readRoster)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(r.readers, func(m Member) bool { return m.Name == name }) {
		return fmt.Errorf("there is no reader named %q", name)
	}
	_, err = ask(ctx, l, txn(nil, clientv3.OpDelete(l.keys.readers+name)))
	return err
}

// keepRoster polls. A watch would be prompter, but the poll is also what shows that a quorum answers.
func (l *Log) keepRoster(ctx context.Context) {
	for {
		_, changed := l.route.Watch()
		if err := l.refreshRoster(ctx); err != nil && ctx.Err() == nil {
			l.cfg.Logger.Warn("cannot read the cluster's members", "error", err)
		}
		if !sleep.Unless(ctx, rosterInterval, changed) {
			return
		}
	}
}

func (l *Log) refreshRoster(ctx context.Context) error {
	r, err := ask(ctx, l, func(ctx context.Context, e endpoint) (roster, error) {
		r, err := l.keys.readRoster(ctx, e)
		if err == nil {
			r.leader, err = e.leader(ctx)
		}
		return r, err
	})
	if err != nil {
		return err
	}
	l.roster.Store(r)
	if err := l.folder.update(func(s *folderState) { s.Seats = r.seats }); err != nil {
		return err
	}
	if self := (Member{Name: l.cfg.Name, Peer: l.cfg.Peer}); !r.seats.has(self.Name) && !slices.Contains(r.readers, self) {
		_, err = ask(ctx, l, txn(nil, put(l.keys.readers+self.Name, encode(self.Peer))))
	}
	return err
}
