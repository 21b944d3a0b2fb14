package protocol_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// settled returns a cluster whose links take a time each way, once its voters have measured them.
func settled(t *testing.T, voters int, delay time.Duration) (w *world, leader *validator, rest []*validator) {
	w, _ = serving(t, voters, 1)
	w.maxDelay = delay
	w.run(2 * time.Second)
	leader, rest = w.leader()
	clear(w.counts)
	return w, leader, rest
}

func (w *world) wantNoElection() {
	w.t.Helper()
	if w.counts["standing for election"] > 0 {
		w.fail("there was an election")
	}
}

// hurry has each voter append urgent records for a time, one after another.
func (w *world) hurry(d time.Duration) {
	for end := w.now + d; w.now < end; {
		for _, v := range w.validators[:len(w.voters)] {
			w.result(v.append("urgent"))
		}
	}
}

func TestRollCallReplacesASilentLeaderInAFewRoundTrips(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		for _, delay := range []time.Duration{ms / 10, ms, 3 * ms} {
			// The leader stops before the record is sent, on its way, or while it is being written.
			for _, stopAfter := range []time.Duration{0, delay / 2, 2 * delay} {
				w, leader, rest := settled(t, voters, delay)
				w.after(stopAfter, func() { leader.pause(time.Minute) })
				if took := w.result(rest[1].append("urgent")).took; took > 12*ms+16*delay {
					w.fail("with %d voters and links of %v, an urgent record took %v", voters, delay, took)
				}
			}
		}
	}
}

// The election and the record take three and a half round trips. To ask for quick heartbeats would add two.
func TestRollCallCostsADistantVoterNoRoundTrip(t *testing.T) {
	t.Parallel()
	const oneWay = 15 * ms
	w, _ := serving(t, 3, 0)
	for _, v := range w.validators {
		v.linkDelay = oneWay
	}
	w.run(2 * time.Second)
	leader, rest := w.leader()
	leader.pause(time.Minute)
	w.run(oneWay)
	if took := w.result(rest[0].append("urgent")).took; took > 10*oneWay {
		w.fail("an urgent record took %v", took)
	}
}

func TestRollCallIsOnlyForAnUrgentRecord(t *testing.T) {
	t.Parallel()
	w, leader, rest := settled(t, 3, ms)
	leader.pause(timeout / 2)
	w.validators[3].append("a digest")
	w.result(rest[0].append("a digest"))
	w.wantNoElection()
}

func TestRollCallServesAReadersUrgentRecord(t *testing.T) {
	t.Parallel()
	w, leader, _ := settled(t, 3, ms)
	leader.pause(time.Minute)
	if took := w.result(w.validators[3].append("urgent")).took; took > timeout/3 {
		w.fail("a reader's urgent record took %v", took)
	}
}

func TestRollCallCannotBeKeptUpByAReader(t *testing.T) {
	t.Parallel()
	w, leader, rest := settled(t, 3, ms)
	reader := w.validators[3]
	w.intercept = func(m *protocol.Message) bool {
		if m.From != reader.name || m.Status == nil {
			return false
		}
		m.Status.Urgent, m.Status.CallsRoll = true, true
		w.after(ms, func() { w.named(m.To).receive(m.From, m.Encode()) })
		return true
	}
	w.run(20 * timeout)
	leader.pause(timeout / 2)
	reader.append("urgent")
	w.result(rest[0].append("a digest"))
	w.wantNoElection()
}

func TestRollCallElectsNobodyBetweenRegions(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{5 * ms, 15 * ms, 35 * ms, 70 * ms} {
		w, leader, _ := settled(t, 3, delay)
		for range 40 {
			leader.linkDelay = w.upTo(delay / 2)
			w.hurry(ms)
			w.run(w.upTo(timeout))
		}
		w.wantNoElection()
	}
}

func TestRollCallElectsNobodyUnderOverload(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{10 * ms, 30 * ms, 80 * ms, 300 * ms} {
		for _, who := range []string{"leader", "followers", "all"} {
			w, leader, rest := settled(t, 3, ms/10)
			for _, v := range map[string][]*validator{"leader": {leader}, "followers": rest, "all": w.validators}[who] {
				var starve func()
				longest := 10 * ms
				starve = func() {
					d := w.upTo(longest)
					longest = min(stall, longest*5/4)
					v.pause(d)
					w.after(d+w.upTo(10*ms), starve)
				}
				starve()
			}
			w.run(2 * time.Second)
			w.hurry(10 * time.Second)
			w.wantNoElection()
		}
	}
}

func TestRollCallElectsNobodyForSlowDisks(t *testing.T) {
	t.Parallel()
	w, _, _ := settled(t, 3, ms)
	for _, v := range w.validators {
		v.writeTime = 2 * timeout
	}
	w.hurry(5 * time.Second)
	w.wantNoElection()
}

func TestRollCallOfOneVoterThatIsCutOffFromTheLeaderElectsNobody(t *testing.T) {
	t.Parallel()
	w, leader, rest := settled(t, 3, ms)
	w.cutBetween(leader, rest[0])
	w.result(rest[0].append("urgent"))
	w.wantNoElection()
}

func TestRollCallLetsASlowOrDistantLeaderHandOver(t *testing.T) {
	t.Parallel()
	for _, slowDown := range []func(*validator){
		func(v *validator) { v.writeTime = time.Second },
		func(v *validator) { v.linkDelay += 2 * ms },
	} {
		w, leader, _ := settled(t, 3, ms)
		for range 20 {
			slowDown(leader)
			w.hurry(timeout)
		}
		w.hurry(3 * time.Second)
		if now, _ := w.leader(); now == leader || w.counts["handing the leadership"] != 1 {
			w.fail("%s leads, after %d hand-overs", now.name, w.counts["handing the leadership"])
		}
		w.wantNoElection()
	}
}
