package main

import (
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// nearsighted reports whether the validators keep, and read at once, so little that a pause outlasts it. The bounds are in build/_standins.
func (w *world) nearsighted() bool { return w.seed%4 == 3 }

func (w *world) drawHorizons() {
	if sched.ShrinkHorizons(w.nearsighted()); w.nearsighted() {
		w.note("the horizons are small")
		w.count("path: the horizons are small")
		for _, f := range wanted([]fault{{"one validator alone reads a chain", (*world).readAlone}}) {
			w.every(12*time.Second, func() { _ = w.oneIn(2) && w.begin(f) })
		}
	}
}

// fitHorizonToBacklog keeps what a restored cluster must read again within a dozen records. Their pace is not scaled down
// with their size, so five headers at a time would make a minute of a quick chain take as long as half a day of it really does.
func (w *world) fitHorizonToBacklog() {
	for _, c := range w.chains {
		*sched.BlocksReadAtOnce = max(*sched.BlocksReadAtOnce, c.head.Number/12)
	}
}

// ambush waits, until a time, for a validator to report a link of a chain that no other can read.
type ambush struct {
	of    *machine
	chain *chain
	until time.Duration
}

func (w *world) readAlone() bool {
	m, c := w.anyMachine(), pick(w, w.chains...)
	if len(w.voters()) < 3 && m.voter || !c.followed || now() < w.aim.ambush.until {
		return false
	}
	d := w.duration(40 * time.Second)
	w.aim.ambush = ambush{m, c, now() + d}
	return w.cut(c, slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m }), d)
}

// beforeProposal springs the ambush: the validator is paused with its match in hand, and the source is rolled back and goes on.
func (m *machine) beforeProposal(data []byte) {
	a := m.aim.ambush
	if a.of != m || now()+time.Second > a.until || m.storm.over || !sched.Alive() {
		return
	}
	for _, link := range linksIn(data, a.chain) {
		lost := m.byName[link.Block]
		if c := lost.chain; c != a.chain && c.steady() && slices.Contains(c.head.above(c.settled), lost) && m.pauseFor(a.until-now(), false) {
			m.count("fault: pause with a match in hand")
			m.troubleFor(a.until - now())
			m.aim.ambush.of = nil
			m.note("%s rolls back by itself", c.name)
			sched.At(0, func() { m.rewind(c, lost.parent) })
			sched.Sleep(ms)
			return
		}
	}
}

// linksIn returns the links that a record gives a chain's blocks.
func linksIn(data []byte, c *chain) (links []safety.Link) {
	var digests []safety.Digest
	switch r := undated(data).(type) {
	case *safety.Digest:
		digests = append(digests, *r)
	case *safety.Findings:
		digests = r.Digests
	}
	for _, d := range digests {
		if int(d.Chain) == c.index && !d.Declared {
			links = append(links, d.Links...)
		}
	}
	return links
}
