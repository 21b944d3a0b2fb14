// Package script is what happens during an audit: first every kind of
// mischief on the chains, then every fault of nodes and validators, each around more mischief.
// After each scene the validators get 20 s to agree with the truth.
package script

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/audit/clients"
	"github.com/meridian-network/belay/audit/cluster"
	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
	"github.com/meridian-network/belay/audit/world"
)

// Options say how to run an audit.
type Options struct {
	Belay, Dir string
	Seed       uint64
	Voters     int
	Only       *regexp.Regexp // if set, plays only the scenes whose names match
	Times      int            // how often to play those
	Keep       bool           // the run's folder stays, even if the audit passes
	Short      bool           // only the brief faults, once each
	Duration   time.Duration  // otherwise every fault at least once, and more until this has passed
}

type stage struct {
	ctx      context.Context
	recorder *record.Recorder
	world    *world.World
	cluster  *cluster.Cluster
	clients  *clients.Clients
	random   *rand.Rand
	refused  map[string]int // of the present flood's requests
	err      error          // ends the audit after this scene
}

type scene struct {
	name string
	play func(*stage)
}

// Run plays an audit, printing each scene. If it ends early, it gives the record so far beside the error.
func Run(o Options) (*record.Record, error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	s := &stage{ctx: ctx, recorder: record.Start(), random: rand.New(rand.NewPCG(o.Seed, 2))}
	s.world = world.New(s.recorder, o.Seed)
	err := s.world.Serve()
	if err != nil {
		return nil, err
	}
	if s.cluster, err = cluster.Start(o.Belay, o.Dir, o.Voters, s.recorder); err != nil {
		return nil, err
	}
	defer s.cluster.Stop()
	go s.world.Run(ctx)
	s.clients = clients.New(s.recorder, s.world, s.cluster)
	if err := s.clients.IssueKeys(ctx); err != nil {
		return nil, err
	}
	checksPerSecond := 500
	if o.Short {
		checksPerSecond = 150
	}
	go s.clients.Run(ctx, checksPerSecond)
	s.play(scene{"the cluster starts, and blocks finalize", func(s *stage) { s.wait(20) }})
	s.play(scene{"the only voter gets others", func(s *stage) { s.must(s.cluster.Grow()) }})
	s.play(scene{"calls with fixed answers", func(s *stage) { s.clients.TryWire(ctx) }})
	s.withOperators(func() { s.playAll(o) })
	restoring := !o.Short && (o.Only == nil || o.Only.MatchString(backUp.name))
	if restoring {
		s.play(backUp)
	}
	s.play(scene{"every validator serves every notice", func(s *stage) { s.wait(10); s.clients.ReadAllNotices(ctx) }})
	if restoring && s.err == nil {
		r := s.restore()
		return r, s.err
	}
	return s.recorder.Finish(), s.err
}

func (s *stage) withOperators(f func()) {
	ctx, stop := context.WithCancel(s.ctx)
	var operating sync.WaitGroup
	operating.Go(func() { s.clients.Operate(ctx) })
	f()
	stop()
	operating.Wait()
}

func (s *stage) playAll(o Options) {
	brief := slices.Concat(mischief, briefDealings, briefNodeFaults, besideAilingNodes(briefFaults))
	long := slices.Concat(longDealings, batches, waysOut, longNodeFaults, signsOfLife, besideAilingNodes(longFaults), waits)
	all := slices.Concat(brief, long)
	s.recorder.Write(func(r *record.Record) { r.Partial, r.Short = o.Only != nil, o.Short })
	if o.Only != nil {
		s.play(slices.Repeat(slices.DeleteFunc(all, func(c scene) bool { return !o.Only.MatchString(c.name) }), o.Times)...)
		return
	}
	s.play(brief...)
	if o.Short {
		return
	}
	s.play(long...)
	for s.err == nil && s.recorder.Now() < o.Duration {
		s.play(all[s.random.IntN(len(all))])
	}
}

func (s *stage) play(scenes ...scene) {
	for _, scene := range scenes {
		if s.err != nil {
			return
		}
		fmt.Printf("%7.2f s  %s\n", s.recorder.Now().Seconds(), scene.name)
		scene.play(s)
		s.calm()
	}
}

// calm waits until every validator agrees with the truth, and no chain owes a rebuild.
func (s *stage) calm() { s.agree((*truth.View).Quiet) }

// limit is beyond every promise, so that the record shows a miss.
const limit = 30 * time.Second

func (s *stage) agree(fits func(*truth.View) bool) {
	if s.err != nil {
		return
	}
	calm, agreed := record.Calm{From: s.recorder.Now()}, map[string]bool{}
	s.recorder.Write(func(r *record.Record) { r.Calms = append(r.Calms, calm) })
	if !s.poll(func() bool { return s.clients.Agree(calm, fits, agreed) }) {
		s.must(fmt.Errorf("%v after %.2f s, only these had agreed with the truth: %v", limit, calm.From.Seconds(), agreed))
	}
}

// await waits until every validator's status fits.
func (s *stage) await(what string, fits func(record.Status) bool) {
	from := s.recorder.Now()
	if !s.poll(func() bool { return s.clients.AllShow(from, fits) }) {
		s.must(fmt.Errorf("%v after %.2f s, it is still not so that %s", limit, from.Seconds(), what))
	}
}

// poll tells whether the wait ended before the limit.
func (s *stage) poll(done func() bool) bool {
	for end := s.recorder.Now() + limit; s.err == nil && !done(); time.Sleep(20 * time.Millisecond) {
		if s.recorder.Now() > end {
			return false
		}
	}
	return true
}

func (s *stage) must(err error) { s.err = errors.Join(s.err, err) }

func (s *stage) wait(ticks int) { time.Sleep(time.Duration(ticks) * world.Tick) }

func (s *stage) anyChain() record.ChainID { return record.Chains[s.random.IntN(len(record.Chains))] }
