package raftlog

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/meridian-network/belay/internal/base/crashpoint"
)

// admission asks the leader for a new member in a seat.
type admission struct {
	Name string
	ID   uint64
	// Replaces is the seat's old member. Naming it keeps a delayed request from removing a newer one.
	Replaces uint64
}

// rejoin starts a learner in a new folder, under a new ID. Whatever the old member
// voted or acknowledged, nobody expects this one to remember it.
func (s *seat) rejoin(ctx context.Context, leader report) (*member, error) {
	s.enter("rejoining through " + leader.Name)
	own, _ := s.seats().find(s.cfg.Name)
	request := admission{Name: own.Name, ID: newID(), Replaces: leader.Members.named(own.Name).ID}
	if err := s.folder.dropLearnerLogs(); err != nil {
		return nil, err
	}
	clusterID, err := call[uint64](ctx, s.cfg, leader.Peer, admitPath, request)
	if err != nil {
		return nil, err
	}
	crashpoint.Reach("rejoin-admitted")
	path := s.folder.logPath(request.ID)
	if err := createLog(path, clusterID, request.ID); err != nil {
		return nil, errors.Join(err, os.RemoveAll(path))
	}
	return startMember(s.cfg, path, own.Raft, false)
}

// becomeVoter has a learner promoted, once a linearizable read shows that it has caught up.
func (s *seat) becomeVoter(ctx context.Context, m *member) error {
	tooSlow := fmt.Errorf("catching up took over %v", s.catchUpLimit)
	ctx, cancel := context.WithTimeoutCause(ctx, s.catchUpLimit, tooSlow)
	defer cancel()
	if err := until(ctx, retryPause, func() bool { _, ok := s.probe(ctx, m); return ok }); err != nil {
		if errors.Is(err, tooSlow) {
			s.catchUpLimit *= 2
		}
		return err
	}
	crashpoint.Reach("rejoin-caught-up")
	return until(ctx, retryPause, func() bool {
		if leader, ok := s.seats().find(m.leader()); ok && !m.members().withID(m.id()).Voter {
			_, _ = call[struct{}](ctx, s.cfg, leader.Peer, promotePath, m.id()) // the member list tells the outcome
		}
		return m.members().withID(m.id()).Voter
	})
}

// admit replaces a seat's member by a learner, and returns the ID of the etcd cluster.
func (s *seat) admit(ctx context.Context, a admission) (clusterID uint64, err error) {
	err = s.reconfigure(ctx, func(ctx context.Context, m *member, seated seats) error {
		v, ok := seated.find(a.Name)
		if !ok {
			return fmt.Errorf("%s is not a voter", a.Name)
		}
		if old := m.members().named(a.Name).ID; old != 0 {
			if old != a.Replaces || old == m.id() {
				return fmt.Errorf("%s has another member by now", a.Name)
			}
			if _, err := m.server.RemoveMember(ctx, old); err != nil {
				return err
			}
		}
		crashpoint.Reach("admit-removed")
		learner := s.cfg.etcdMember(a.ID, v.Name, v.Raft)
		learner.IsLearner = true
		clusterID = uint64(m.server.Cluster().ID())
		_, err := m.server.AddMember(ctx, learner)
		return err
	})
	return clusterID, err
}

func (s *seat) promote(ctx context.Context, id uint64) (struct{}, error) {
	return struct{}{}, s.reconfigure(ctx, func(ctx context.Context, m *member, _ seats) error {
		_, err := m.server.PromoteMember(ctx, id)
		return err
	})
}

// reconfigure runs a change to etcd's members on the leader, with a current view of them and of the seats.
func (s *seat) reconfigure(ctx context.Context, change func(context.Context, *member, seats) error) error {
	s.reconfiguring.Lock()
	defer s.reconfiguring.Unlock()
	m := s.member.Load()
	if m == nil || !m.leads() {
		return errors.New("not the leader")
	}
	_, err := attempt(ctx, m.route, m.route.endpoints[0], func(ctx context.Context, e endpoint) (roster, error) {
		r, err := s.log.keys.readRoster(ctx, e)
		if err != nil {
			return r, err
		}
		return r, change(ctx, m, r.seats)
	})
	return err
}
