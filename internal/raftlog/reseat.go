package raftlog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/meridian-network/belay/internal/config"
)

// maxSeats leaves room to add a voter to five before removing one.
const maxSeats = 7

// AddVoter gives a seat to a validator that is running as a reader, and returns once it votes.
func (l *Log) AddVoter(ctx context.Context, v config.Voter) error {
	err := l.reseat(ctx, func(now seats) ([]config.Voter, error) {
		if now.has(v.Name) {
			return nil, fmt.Errorf("%s is a voter already", v.Name)
		}
		return append(slices.Clone(now.Voters), v), nil
	})
	if err != nil {
		return err
	}
	return l.awaitMembers(ctx, func(list memberList) bool { return list.votes(v.Name) })
}

// RemoveVoter takes a seat away, and returns once it no longer counts. If its
// validator is running, it goes on as a reader.
func (l *Log) RemoveVoter(ctx context.Context, name string) error {
	err := l.reseat(ctx, func(now seats) ([]config.Voter, error) { return now.without(name) })
	if err != nil {
		return err
	}
	return l.awaitMembers(ctx, func(list memberList) bool { return list.named(name).ID == 0 })
}

// ReplaceVoter removes one voter and then adds another, which must be running as a
// reader. The other way round, a dead voter would leave no slack while the new one joins.
func (l *Log) ReplaceVoter(ctx context.Context, old string, v config.Voter) error {
	r, err := ask(ctx, l, l.keys.readRoster)
	if err != nil {
		return err
	}
	rest, err := r.seats.without(old)
	if err == nil {
		err = l.checkSeats(ctx, r.seats, seats{Voters: append(rest, v)})
	}
	if err == nil {
		err = l.RemoveVoter(ctx, old)
	}
	if err != nil {
		return err
	}
	return l.AddVoter(ctx, v)
}

func (s seats) without(name string) ([]config.Voter, error) {
	if !s.has(name) {
		return nil, fmt.Errorf("there is no voter named %q", name)
	}
	return slices.DeleteFunc(slices.Clone(s.Voters), func(v config.Voter) bool { return v.Name == name }), nil
}

// reseat changes one seat, with an entry that says so. etcd's members follow:
// a new seat rejoins like any other, and the leader dismisses an old one.
func (l *Log) reseat(ctx context.Context, change func(seats) ([]config.Voter, error)) error {
	r, err := ask(ctx, l, l.keys.readRoster)
	if err != nil {
		return err
	}
	next := seats{Version: r.seats.Version + 1}
	if next.Voters, err = change(r.seats); err != nil {
		return err
	}
	if err := l.checkSeats(ctx, r.seats, next); err != nil {
		return err
	}
	if l.cfg.BeforeReseat != nil {
		if err := l.cfg.BeforeReseat(ctx); err != nil {
			return err
		}
	}
	ops := []clientv3.Op{put(l.keys.seats, encode(next)), l.keys.putEntry(kindSeats, encode(next.Voters))}
	for _, v := range next.Voters {
		ops = append(ops, clientv3.OpDelete(l.keys.readers+v.Name))
	}
	resp, err := ask(ctx, l, txn([]clientv3.Cmp{unchanged(l.keys.seats, r.seatsAt)}, ops...))
	if err != nil || resp.Succeeded {
		return err
	}
	// The condition also fails if an earlier attempt of this very change went through.
	if r, err = ask(ctx, l, l.keys.readRoster); err == nil && !slices.Equal(r.seats.Voters, next.Voters) {
		err = errors.New("the voters were changed by someone else meanwhile")
	}
	return err
}

// checkSeats refuses a change that would stop the cluster, or overlap with the last one.
func (l *Log) checkSeats(ctx context.Context, now, next seats) error {
	if err := next.validate(); err != nil {
		return err
	}
	reports := l.surveyAll(ctx, seats{Voters: slices.Concat(now.Voters, next.Voters)}, false)
	witness, ok := reports.any(report.quorate)
	if !ok {
		return errors.New("no voter has a quorum")
	}
	for _, m := range witness.Members {
		if !now.has(m.Name) {
			return fmt.Errorf("%s is still being removed; change one voter at a time", m.Name)
		}
	}
	for _, v := range next.Voters {
		if r := reports[v.Name]; !now.has(v.Name) && (r.Name == "" || r.Name != l.cfg.Name && r.Peer != v.Peer) {
			return fmt.Errorf("%s does not answer at %s; start it as a reader first", v.Name, v.Peer)
		}
	}
	if !next.majority(func(name string) bool {
		return !now.has(name) || reports[name].quorate() && witness.Members.votes(name)
	}) {
		return errors.New("too few of the voters are up for this change")
	}
	return nil
}

func (s seats) validate() error {
	if len(s.Voters) == 0 || len(s.Voters) > maxSeats {
		return fmt.Errorf("a cluster has 1 to %d voters", maxSeats)
	}
	names, addresses := map[string]bool{"": true}, map[string]bool{"": true}
	for _, v := range s.Voters {
		for _, address := range []string{v.Peer, v.Raft, v.Etcd} {
			if addresses[address] || names[v.Name] {
				return fmt.Errorf("voter %q needs a name and peer, raft and etcd addresses of its own", v.Name)
			}
			addresses[address] = true
		}
		names[v.Name] = true
	}
	return nil
}

// surveyAll includes this validator's own report.
func (l *Log) surveyAll(ctx context.Context, seated seats, untilLeader bool) reports {
	all := survey(ctx, l.cfg, seated, untilLeader)
	all[l.cfg.Name], _ = l.seat.report(ctx, seats{})
	return all
}

func (l *Log) awaitMembers(ctx context.Context, done func(memberList) bool) error {
	err := until(ctx, surveyInterval, func() bool {
		leader, ok := l.surveyAll(ctx, l.seat.seats(), true).leader()
		return ok && done(leader.Members)
	})
	if err != nil {
		return fmt.Errorf("the change is agreed, but has not yet taken effect: %w", err)
	}
	return nil
}

// dismissUnseated removes from etcd, on the leader, a member whose seat was taken away.
func (s *seat) dismissUnseated(ctx context.Context, m *member, e *election, seated seats) {
	unseated := func(seated seats) uint64 {
		return m.members().first(func(other memberInfo) bool { return !seated.has(other.Name) }).ID
	}
	if !m.leads() || unseated(seated) == 0 {
		return
	}
	if !seated.has(s.cfg.Name) {
		m.handOver(e.successor())
		return
	}
	err := s.reconfigure(ctx, func(ctx context.Context, m *member, seated seats) (err error) {
		if id := unseated(seated); id != 0 && id != m.id() {
			_, err = m.server.RemoveMember(ctx, id)
		}
		return err
	})
	if err != nil {
		s.cfg.Logger.Warn("cannot remove a former voter from etcd yet", "error", err)
	}
}
