package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// incident waits until the validator's account of a notice passes a test.
func (v *node) incident(notice uint64, passes func(api.Incident) bool) (incident api.Incident) {
	v.t.Helper()
	waitFor(v.t, "the incident", func() bool {
		var err error
		incident, err = v.client.Incident(v.t.Context(), notice)
		return err == nil && passes(incident)
	})
	return incident
}

func anyIncident(api.Incident) bool { return true }

// withSettledPair returns a source and its consumer, once the validator has run for long enough to date a doubt.
func withSettledPair(t *testing.T) (n *network, v *node, a1, b1 *block) {
	n, v = alone(t)
	a1, b1 = n.pair()
	v.shows("cross-unsafe", b1)
	time.Sleep(3 * time.Second)
	return n, v, a1, b1
}

func TestReportOfAnIncidentNamesTheWaitOfALateNoticeAndWhatARestartLoses(t *testing.T) {
	const outage = 14 * time.Second
	n, v, a1, b1 := withSettledPair(t)
	v.endpoints[n.S].Tamper(chaintest.Everything, func(string) string { return "" })
	time.Sleep(2 * time.Second)
	rolledBack := time.Now()
	replace(a1)
	time.Sleep(outage)
	v.endpoints[n.S].Heal()
	v.told("rollback A1: A0 B0")

	rebuiltOf := func(in api.Incident, c *chain) bool {
		return slices.ContainsFunc(in.Rebuilds, func(r api.IncidentRebuild) bool {
			return r.ChainID == c.ID && !r.RebuiltAt.Before(in.NoticedAt) && !r.CrossUnsafeAt.Before(r.RebuiltAt)
		})
	}
	in := v.incident(1, func(in api.Incident) bool { return rebuiltOf(in, n.A) })
	if d := in.Doubt; d == nil || d.Sign != api.SignNodes || d.At.Before(rolledBack) || d.At.After(rolledBack.Add(outage/2)) {
		t.Errorf("the rollback was at %v, and the doubt is %+v", rolledBack, d)
	}
	isSettlements := func(w api.IncidentWait) bool {
		return w.ChainID == n.S.ID && w.Kind == api.TroubleKind(api.ProblemSilent)
	}
	if !slices.ContainsFunc(in.Waits, isSettlements) || len(in.Lost) > 0 || rebuiltOf(in, n.B) {
		t.Errorf("before B has rebuilt, the incident is %+v", in)
	}
	for _, line := range []string{`bucket{cause="rollback",le="10"} 0`, `count{cause="rollback"} 1`} {
		if !strings.Contains(v.scraped(), "belay_doubt_to_notice_seconds_"+line) {
			t.Errorf("the metrics lack %s", line)
		}
	}
	replace(b1)
	v.incident(1, func(in api.Incident) bool { return rebuiltOf(in, n.B) })
	_, err := v.client.Incident(t.Context(), 2)
	wantCode(t, err, api.CodeRefused)

	v.stop()
	in = v.start().incident(1, anyIncident)
	if len(in.Notices) != 1 || in.Doubt != nil || len(in.Lost) != 3 {
		t.Errorf("after a restart the incident is %+v", in)
	}
}

func TestReportOfAnIncidentDatesAnAnnouncementAndAForgery(t *testing.T) {
	n, v, a1, _ := withSettledPair(t)
	announced := time.Now()
	v.announces(a1, a1)
	if d := v.incident(1, anyIncident).Doubt; d == nil || d.Sign != api.SignRecord || d.At.Before(announced) {
		t.Errorf("the announcement was at %v, and its doubt is %+v", announced, d)
	}

	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", c1)
	published := time.Now()
	v.shows("invalid", n.C.Add(consume(forged(c1.Message(0)))))
	if d := v.incident(2, anyIncident).Doubt; d == nil || d.Sign != api.SignUnmatched || d.At.Before(published) {
		t.Errorf("the forgery was at %v, and its doubt is %+v", published, d)
	}
}
