package raftlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/crashpoint"
	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
)

const (
	surveyInterval = 50 * time.Millisecond
	// catchUpLimit bounds the start of a member, the transfer of a snapshot included.
	// It doubles with each rejoin that overruns it, or a large database might never arrive.
	catchUpLimit = 2 * time.Minute
)

var errUnseated = errors.New("this validator is no longer a voter")

// seat is a validator's part in the embedded etcd: a voter's while the seats
// name it, and otherwise a reader's.
type seat struct {
	log    *Log
	cfg    Config
	folder *folder
	dialer dialer

	member latest.Value[*member] // nil unless etcd runs
	pulse  latest.Value[pulse]

	catchUpLimit time.Duration

	// waitMu makes a promise to another seat and the end of the wait exclude each other.
	waitMu sync.Mutex
	wait   *wait // nil unless etcd is stopped and the folder has been inspected

	// reconfiguring is held for a change to etcd's members. Raft drops a second
	// one without a word, and its proposer would wait for nothing.
	reconfiguring sync.Mutex
}

func newSeat(l *Log, d dialer) *seat {
	s := &seat{log: l, cfg: l.cfg, folder: l.folder, dialer: d, catchUpLimit: catchUpLimit}
	if mux := l.cfg.Mux; mux != nil {
		handle(mux, reportPath, s.report)
		handle(mux, promisePath, s.promise)
		handle(mux, admitPath, s.admit)
		handle(mux, promotePath, s.promote)
		mux.HandleFunc("GET "+pulsePath, s.sendPulses)
	}
	return s
}

func (s *seat) seats() seats { return s.folder.state.Load().Seats }

// enter says what the seat is doing, or waiting for.
func (s *seat) enter(stage string) {
	if s.log.stage.Load() != stage {
		s.log.stage.Store(stage)
		s.cfg.Logger.Info("agreed log: " + stage)
	}
}

func (s *seat) run(ctx context.Context) {
	for {
		play := s.read
		if s.seats().has(s.cfg.Name) {
			play = s.vote
		}
		err := play(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			s.enter(fmt.Sprintf("starting over: %v", err))
			// Long enough that a lasting failure, such as a full disk, does not churn etcd's members.
			sleep.For(ctx, 4*surveyInterval)
		}
	}
}

// read is a client of the voters, until they change.
func (s *seat) read(ctx context.Context) error {
	voters := s.seats().Voters
	var addresses []string
	for _, v := range voters {
		addresses = append(addresses, v.Etcd)
	}
	r, err := s.dialer.route(addresses)
	if err != nil {
		return err
	}
	s.enter("reading from the voters")
	ctx, cancel := context.WithCancel(ctx)
	s.log.workers.Go(func() {
		defer cancel()
		for sleep.For(ctx, surveyInterval) && slices.Equal(voters, s.seats().Voters) {
			if s.log.Problem() != "" {
				s.survey(ctx) // they may have moved
			}
		}
	})
	s.log.use(ctx, r)
	return nil
}

// vote is one life of an etcd member, from its return until it must stop.
func (s *seat) vote(ctx context.Context) error {
	m, err := s.comeBack(ctx)
	if err != nil {
		return err
	}
	s.member.Store(m)
	election := s.startElection(m)
	var supervisor sync.WaitGroup
	life, end := context.WithCancelCause(ctx)
	supervisor.Go(func() { end(s.supervise(life, m, election)) })
	err = s.serve(life, m)
	end(err)
	supervisor.Wait()
	election.stop()
	s.member.Store(nil)
	m.stop()
	return err
}

// comeBack starts a member by the only two ways that are safe whatever the disk holds.
func (s *seat) comeBack(ctx context.Context) (*member, error) {
	defer s.endWait()
	for ok := true; ok; ok = sleep.For(ctx, surveyInterval) {
		reports := s.survey(ctx)
		if !s.seats().has(s.cfg.Name) {
			return nil, errUnseated
		}
		if leader, ok := reports.leader(); ok {
			s.endWait()
			return s.rejoin(ctx, leader)
		}
		own, err := s.beginWait()
		if err != nil {
			return nil, err
		}
		reports[s.cfg.Name] = s.describe()
		refounder, obstacle := reports.refounder(reports[s.cfg.Name].Seats)
		if refounder == s.cfg.Name {
			return s.refound(ctx, own, reports)
		}
		s.enter(obstacle)
	}
	return nil, ctx.Err()
}

// serve brings a started member to the point where it can be trusted, and then serves from it.
func (s *seat) serve(ctx context.Context, m *member) error {
	if err := s.becomeVoter(ctx, m); err != nil {
		return err
	}
	crashpoint.Reach("rejoin-promoted")
	if err := s.awaitMajority(ctx, m); err != nil {
		return err
	}
	if err := s.folder.keepOnly(m.path); err != nil {
		return err
	}
	own, _ := s.seats().find(s.cfg.Name)
	stop, err := m.admitReaders(s.cfg, own.Etcd)
	if err != nil {
		return err
	}
	defer stop()
	s.enter("serving as a voter")
	s.log.route.Store(m.route)
	<-ctx.Done()
	s.enter("stopping etcd")
	s.log.route.Store(nil)
	return context.Cause(ctx)
}

// awaitMajority keeps a refounded cluster from acknowledging writes that only a
// minority hold. The read must come first: before it, the member list may be history.
// It also proves that this member's promotion is on its disk, so its old log can go.
func (s *seat) awaitMajority(ctx context.Context, m *member) error {
	return until(ctx, retryPause, func() bool {
		r, err := race(ctx, m.route, s.log.keys.readRoster)
		if err == nil && !r.seats.majority(m.members().votes) {
			s.enter("waiting for a majority of the voters to rejoin")
			return false
		}
		return err == nil
	})
}
