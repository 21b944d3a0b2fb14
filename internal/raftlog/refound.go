package raftlog

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/internal/base/crashpoint"
)

// termLeap puts a refounding's term beyond all that an abandoned one could have reached by elections.
const termLeap = 1 << 20

// wait is a stretch of time in which a seat runs no etcd, so that its log stays as reported.
type wait struct {
	id  uint64
	log *diskLog // nil if there is none
}

func (s *seat) beginWait() (*wait, error) {
	s.waitMu.Lock()
	defer s.waitMu.Unlock()
	if s.wait == nil {
		log, err := s.folder.bestLog(s.cfg)
		if err != nil {
			return nil, err
		}
		s.wait = &wait{id: newID(), log: log}
	}
	return s.wait, nil
}

func (s *seat) endWait() {
	s.waitMu.Lock()
	defer s.waitMu.Unlock()
	s.wait = nil
}

// refounder names the seat that may refound the cluster, and says what the others are waiting for.
//
// All seats must have reported, not just a majority: any one of them may hold the
// only disk left with an acknowledged write.
func (rs reports) refounder(seated seats) (name, obstacle string) {
	var absent []string
	var best report
	allMarked := true
	for _, v := range seated.Voters {
		r := rs[v.Name]
		if r.Wait == 0 || r.Seats.Version != seated.Version {
			absent = append(absent, v.Name)
		}
		if best.Name == "" || r.outranks(best) {
			best = r
		}
		allMarked = allMarked && r.Founding
	}
	switch {
	case len(absent) > 0:
		return "", "waiting for a quorum, or else for a report from " + strings.Join(absent, ", ")
	case best.Log == nil && !allMarked:
		return "", "no voter has a log; for a new cluster run `belay found` for every voter on an empty folder, or else restore a backup"
	case !best.Restored && !seated.majority(func(name string) bool { return rs[name].Log != nil || rs[name].Founding }):
		return "", "most voters have lost their log; to go on with what is left, stop " + best.Name + " and run `belay recover` there"
	}
	return best.Name, "waiting for " + best.Name + " to start the cluster"
}

// outranks orders logs by position, and equal ones by name.
func (r report) outranks(other report) bool {
	position := func(r report) position {
		if r.Log == nil {
			return position{}
		}
		return *r.Log
	}
	order := position(r).compare(position(other))
	return order > 0 || order == 0 && r.Name < other.Name
}

// promiseRequest asks a seat to confirm its report, and to remember a refounding's term.
type promiseRequest struct{ Wait, Term uint64 }

// promise makes sure that any later refounding picks a higher term. Otherwise a copy
// of this one's log, should it be abandoned, could outrank writes acknowledged since.
func (s *seat) promise(_ context.Context, p promiseRequest) (struct{}, error) {
	s.waitMu.Lock()
	defer s.waitMu.Unlock()
	if s.wait == nil || s.wait.id != p.Wait || s.folder.state.Load().Promise >= p.Term {
		return struct{}{}, errors.New("its report is out of date")
	}
	return struct{}{}, s.folder.update(func(state *folderState) { state.Promise = p.Term })
}

// claim collects every seat's promise, and ends this seat's wait.
func (s *seat) claim(ctx context.Context, own *wait, rs reports) (term uint64, err error) {
	for _, r := range rs {
		term = max(term, r.Term+termLeap)
	}
	if _, err := s.promise(ctx, promiseRequest{own.id, term}); err != nil {
		return 0, err
	}
	var others errgroup.Group
	for _, v := range rs[s.cfg.Name].Seats.Voters {
		if v.Name != s.cfg.Name {
			others.Go(func() error {
				_, err := call[struct{}](ctx, s.cfg, v.Peer, promisePath, promiseRequest{rs[v.Name].Wait, term})
				return err
			})
		}
	}
	if err := others.Wait(); err != nil {
		return 0, err
	}
	s.waitMu.Lock()
	defer s.waitMu.Unlock()
	if s.folder.state.Load().Promise != term {
		return 0, errors.New("another seat is refounding")
	}
	s.wait = nil
	return term, nil
}

// refound starts this seat's log as a cluster of one, which the others then rejoin.
// Founding is the same, with an empty log.
func (s *seat) refound(ctx context.Context, own *wait, rs reports) (*member, error) {
	s.enter("starting the cluster from this voter's log")
	term, err := s.claim(ctx, own, rs)
	if err != nil {
		return nil, err
	}
	crashpoint.Reach("refound-promised")
	seated := rs[s.cfg.Name].Seats
	self, _ := seated.find(s.cfg.Name)
	log := own.log
	if log == nil {
		id := newID()
		first, err := createFirstLog(s.folder.logPath(id), s.cfg.etcdMember(id, self.Name, self.Raft))
		if err != nil {
			return nil, err
		}
		log = &first
	}
	m, err := startAlone(ctx, s.cfg, *log, term, self.Raft)
	if err != nil {
		return nil, err
	}
	crashpoint.Reach("refound-started")
	if err := s.log.keys.begin(ctx, m.route, seated); err != nil {
		m.stop()
		return nil, err
	}
	return m, nil
}

// startAlone commits all of a log in the given term, and returns its member once that leads.
func startAlone(ctx context.Context, cfg Config, log diskLog, term uint64, raft string) (*member, error) {
	err := log.rewriteDatabases()
	if err == nil {
		err = log.commitAll(term)
	}
	if err != nil {
		return nil, fmt.Errorf("preparing %s: %w", log.path, err)
	}
	crashpoint.Reach("refound-committed")
	m, err := startMember(cfg, log.path, raft, true)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	if err := m.leadAlone(ctx); err != nil {
		m.stop()
		return nil, err
	}
	return m, nil
}
