package raftlog

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// What seats ask of each other, on the peer listener.
const (
	reportPath  = "/seat/report"
	promisePath = "/seat/promise"
	admitPath   = "/seat/admit"
	promotePath = "/seat/promote"
	pulsePath   = "/seat/pulse"

	callLimit    = 3 * time.Second
	maxCallBytes = 4 << 20
)

// report is what a validator says of itself.
type report struct {
	Name  string
	Peer  string `json:"-"` // where the asker reached it
	Seats seats

	// While etcd runs: its member's ID and, if it has just passed a linearizable read, what it then saw.
	Running uint64
	Members memberList
	Leads   bool

	// While it waits: the wait's ID, and what the folder holds.
	Wait               uint64
	Log                *position // nil if there is none
	Term               uint64    // the highest seen or promised
	Founding, Restored bool
}

func (r report) quorate() bool { return len(r.Members) > 0 }

// reports are the answers to one survey, by name.
type reports map[string]report

func (rs reports) any(test func(report) bool) (report, bool) {
	for _, r := range rs {
		if test(r) {
			return r, true
		}
	}
	return report{}, false
}

func (rs reports) leader() (report, bool) {
	return rs.any(func(r report) bool { return r.Leads })
}

func (rs reports) running(m memberInfo) bool { return rs[m.Name].Running == m.ID }

// disown reports whether a quorum exists that the member is no part of.
func (rs reports) disown(id uint64) bool {
	_, ok := rs.any(func(r report) bool { return r.quorate() && r.Members.withID(id).ID == 0 })
	return ok
}

// deadlocked reports whether all seats answer, one is waiting, and none has a quorum.
func (rs reports) deadlocked(seated seats) bool {
	waiting := false
	for _, v := range seated.Voters {
		r, answered := rs[v.Name]
		if !answered || r.quorate() {
			return false
		}
		waiting = waiting || r.Wait != 0
	}
	return waiting
}

// describe is the part of a report that needs no read.
func (s *seat) describe() report {
	s.waitMu.Lock()
	defer s.waitMu.Unlock()
	state := s.folder.state.Load()
	r := report{Name: s.cfg.Name, Seats: state.Seats}
	if m := s.member.Load(); m != nil {
		r.Running = m.id()
	}
	if w := s.wait; w != nil {
		r.Wait, r.Term, r.Founding, r.Restored = w.id, state.Promise, state.Founding, state.Restored
		if w.log != nil {
			r.Log, r.Term = &w.log.last, max(r.Term, w.log.term)
		}
	}
	return r
}

// report answers a survey.
func (s *seat) report(ctx context.Context, askers seats) (report, error) {
	s.learn(askers)
	r := s.describe()
	if m := s.member.Load(); m != nil && m.id() == r.Running {
		if _, ok := s.probe(ctx, m); ok {
			r.Members, r.Leads = m.members(), m.leads()
		}
	}
	return r, nil
}

// learn takes newer seats from another validator, if the log cannot be asked.
func (s *seat) learn(others seats) {
	if s.log.Problem() == "" {
		return
	}
	err := s.folder.update(func(state *folderState) {
		if others.Version > state.Seats.Version {
			state.Seats = others
		}
	})
	if err != nil {
		s.cfg.Logger.Warn("cannot record the voters", "error", err)
	}
}

func (s *seat) survey(ctx context.Context) reports {
	all := survey(ctx, s.cfg, s.seats(), true)
	for _, r := range all {
		s.learn(r.Seats)
	}
	return all
}

// survey asks the other seats, and the configured voters, for their reports.
// If untilLeader, it waits for no more once a leader has answered.
func survey(ctx context.Context, cfg Config, seated seats, untilLeader bool) reports {
	asked := map[string]bool{}
	answers := make(chan report, len(seated.Voters)+len(cfg.Voters))
	for _, v := range slices.Concat(seated.Voters, cfg.Voters) {
		if v.Name != cfg.Name && !asked[v.Peer] {
			asked[v.Peer] = true
			go func() {
				r, _ := call[report](ctx, cfg, v.Peer, reportPath, seated) // silence is an answer too
				r.Peer = v.Peer
				answers <- r
			}()
		}
	}
	all := reports{}
	for range len(asked) {
		if r := <-answers; r.Name != "" {
			all[r.Name] = r
			if r.Leads && untilLeader {
				break
			}
		}
	}
	return all
}

func call[Reply any](ctx context.Context, cfg Config, address, path string, question any) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, cfg.Transport.URL(address, path), bytes.NewReader(encode(question)))
	if err != nil {
		return reply, err
	}
	resp, err := cfg.Transport.Client.Do(req)
	if err != nil {
		return reply, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxCallBytes))
	if err != nil {
		return reply, err
	}
	if resp.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("%s refuses: %s", address, bytes.TrimSpace(body))
	}
	err = json.Unmarshal(body, &reply)
	return reply, err
}

func handle[Question, Reply any](mux *http.ServeMux, path string, answer func(context.Context, Question) (Reply, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var question Question
		if err := json.UnmarshalRead(http.MaxBytesReader(w, r.Body, maxCallBytes), &question); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), callLimit)
		defer cancel()
		reply, err := answer(ctx, question)
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		_, _ = w.Write(encode(reply)) // the asker tries again
	})
}
