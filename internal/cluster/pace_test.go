package cluster

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog"
)

const nearTrip = 100 * time.Microsecond

// nearVoters is one real confirmer, and a mesh on which the other two voters reply after nearTrip.
type nearVoters struct {
	*Confirmer
	t        *testing.T
	handler  peer.Handler
	requests atomic.Int64
	// silent names a voter that does not reply.
	silent atomic.Value
	// mark is what others have told those voters.
	mark atomic.Uint64
}

func newNearVoters(t *testing.T) *nearVoters {
	v, replica := &nearVoters{t: t}, NewReplica(nil, quiet, nil)
	voters := []config.Voter{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	electorate := raftlog.Electorate{Voters: voters, Generation: 1, IDs: make([]uint64, len(voters))}
	replica.Store(&Snapshot{Index: 1, Electorate: electorate, VotersSince: 1})
	admission := func() raftlog.Admission { return raftlog.Admission{Generation: 1, RosterAt: 1} }
	v.Confirmer = NewConfirmer("a", replica, admission, v)
	v.Demand()
	time.Sleep(time.Second)
	v.requests.Store(0)
	return v
}

func (v *nearVoters) Handle(_ peer.Channel, h peer.Handler) { v.handler = h }

func (v *nearVoters) Send(to string, _ peer.Channel, data []byte) {
	if v.requests.Add(1); v.silent.Load() == to {
		return
	}
	request, _ := decodeBarrierMessage(data)
	reply := BarrierMessage{Reply: true, ID: request.ID, Mark: max(request.Index, v.mark.Load())}
	time.AfterFunc(nearTrip, func() { v.handler.Receive(to, reply.encode()) })
}

// ask returns how long a question waits.
func (v *nearVoters) ask(demand func()) time.Duration {
	arrived := time.Now()
	demand()
	if _, err := v.Await(v.t.Context(), arrived); err != nil {
		v.t.Error(err)
	}
	return time.Since(arrived)
}

// stream sends checks at an interval for a second, without waiting for their answers.
func (v *nearVoters) stream(interval time.Duration) {
	var checks sync.WaitGroup
	for range time.Second / interval {
		checks.Go(func() {
			if took := v.ask(v.DemandPaced); took > roundPace+2*nearTrip {
				v.t.Errorf("a check waited %v", took)
			}
		})
		time.Sleep(interval)
	}
	checks.Wait()
}

func TestPaceGathersASteadyStreamOfChecks(t *testing.T) {
	for _, interval := range []time.Duration{170 * time.Microsecond, 900 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			v := newNearVoters(t)
			v.stream(interval)
			if requests := v.requests.Load(); requests > 800 {
				t.Errorf("with a check every %v, a second took %d requests", interval, requests)
			}
		})
	}
}

func TestPaceIsLongerOnlyWhileChecksAreVeryMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newNearVoters(t)
		for _, load := range []struct {
			perSecond int
			pace      time.Duration
		}{{40_000, roundPace}, {400_000, longestPace}, {40_000, roundPace}} {
			var rounds int64
			for frame := range 4000 {
				if frame == 2000 {
					rounds = -v.requests.Load()
				}
				time.Sleep(500 * time.Microsecond)
				v.CountChecks(load.perSecond / 2000)
				v.DemandPaced()
			}
			if rounds += v.requests.Load(); (time.Second/time.Duration(rounds) - load.pace).Abs() > load.pace/10 {
				t.Errorf("%d checks took %d rounds", load.perSecond, rounds)
			}
		}
	})
}

func TestPaceSoonPassesOverAVoterThatFallsSilent(t *testing.T) {
	for _, silent := range []string{"b", "c"} {
		synctest.Test(t, func(t *testing.T) {
			v := newNearVoters(t)
			v.stream(170 * time.Microsecond)
			v.silent.Store(silent)
			v.DemandPaced()
			time.Sleep(roundPace * 3 / 4)
			if took := v.ask(v.DemandPaced); took > 2*roundPace {
				t.Errorf("the last check waited %v", took)
			}
		})
	}
}

func TestPaceDelaysNoLoneCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newNearVoters(t)
		for pause := roundPace; pause < time.Second; pause += pause / 3 {
			if took := v.ask(v.DemandPaced); took > nearTrip {
				t.Errorf("a check waited %v", took)
			}
			time.Sleep(pause)
		}
	})
}

func TestPaceDelaysNoOtherQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newNearVoters(t)
		var load sync.WaitGroup
		load.Go(func() { v.stream(170 * time.Microsecond) })
		for range 100 {
			time.Sleep(7300 * time.Microsecond)
			if took := v.ask(v.Demand); took > 2*nearTrip {
				t.Errorf("a question waited %v", took)
			}
		}
		load.Wait()
	})
}

func TestPaceHardlySlowsClientsThatAwaitEachAnswer(t *testing.T) {
	const checks = 1000
	for _, count := range []int{1, 4, 16} {
		synctest.Test(t, func(t *testing.T) {
			v, began := newNearVoters(t), time.Now()
			var clients sync.WaitGroup
			for range count {
				clients.Go(func() {
					for range checks {
						v.ask(v.DemandPaced)
						time.Sleep(nearTrip)
					}
				})
			}
			clients.Wait()
			if each := time.Since(began) / checks; each > 2*nearTrip*115/100 {
				t.Errorf("with %d clients, a check took %v", count, each)
			}
		})
	}
}

func TestSubscribersThatWakeInTurnShareOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newNearVoters(t)
		published := time.Now()
		for range 100 {
			time.Sleep(nearTrip / 10)
			v.DemandSince(published)
		}
		if _, err := v.Await(t.Context(), published); err != nil || v.requests.Load() != 2 {
			t.Errorf("got %v, after %d requests", err, v.requests.Load())
		}
	})
}

func TestRecordsThatAreAppliedDuringARoundCostNoOther(t *testing.T) {
	for mark := uint64(1); mark <= 3; mark++ {
		synctest.Test(t, func(t *testing.T) {
			v := newNearVoters(t)
			v.mark.Store(mark)
			took := v.ask(func() {
				v.Demand()
				for range 2 {
					next := *v.replica.Load()
					next.Index++
					v.replica.Store(&next)
					v.step(func(time.Time) {})
				}
			})
			if took > nearTrip {
				t.Errorf("with marks of %d, a question waited %v", mark, took)
			}
		})
	}
}
