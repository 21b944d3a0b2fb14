package rules

import (
	"fmt"
	"slices"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// Levels and resumes outlive restarts by the rules of order and halt, which compare across them.
var durability = []rule{
	each("durability: no status forgets a notice", statuses, func(e *evidence, s *record.Status) finding {
		known := e.noticeKnown(s.Sent)
		return demand(uint64(s.Notice) >= known, "notice %d, after %d was known", s.Notice, known)
	}, func(_ *evidence, s *record.Status) { s.Notice /= 2 }),

	each("durability: no status forgets a halt", statuses, func(e *evidence, s *record.Status) finding {
		return e.showsHalts(s.Call, s.Halts)
	}, func(_ *evidence, s *record.Status) { s.Halts = nil }),

	each("durability: at the end every validator serves every notice", served, func(e *evidence, s *service) finding {
		return demand(s.notices == len(e.notices), "serves %d of %d", s.notices, len(e.notices))
	}, func(_ *evidence, s *service) { s.notices-- }),
}

// service is how many notices a validator served in the last scene.
type service struct {
	validator string
	notices   int
}

func served(e *evidence) (all []service) {
	lastScene := e.Calms[max(0, len(e.Calms)-2)].From
	for _, name := range e.Validators {
		numbers := map[uint64]bool{}
		for _, p := range e.Pages {
			for _, n := range p.Notices {
				if p.Validator == name && p.Sent > lastScene {
					numbers[uint64(n.Number)] = true
				}
			}
		}
		all = append(all, service{name, len(numbers)})
	}
	return all
}

// lull is a time without faults, with one validator's statuses from its start.
type lull struct {
	validator string
	record.Calm
	statuses []*record.Status
}

// String places the lull for a reader of findings.
func (l lull) String() string { return fmt.Sprintf("%s, from %.3f s", l.validator, l.From.Seconds()) }

func lulls(e *evidence) (all []lull) {
	for _, calm := range e.Calms {
		for _, name := range e.Validators {
			l := lull{validator: name, Calm: calm}
			for _, s := range e.statuses[name] {
				if calm.From <= s.Sent && s.Received <= calm.From+recoveryBound {
					l.statuses = append(l.statuses, s)
				}
			}
			all = append(all, l)
		}
	}
	return all
}

var recovery = []rule{
	each("recovery: within 20 s each validator shows the truth at every level", lulls, func(e *evidence, l *lull) finding {
		return demand(slices.ContainsFunc(l.statuses, func(s *record.Status) bool {
			return e.ever(s.Sent, s.Received, func(v *truth.View) bool { return v.Agrees(s) })
		}), "none of %d statuses did", len(l.statuses))
	}, func(e *evidence, l *lull) {
		stuck := *l.statuses[0]
		lower(record.CrossSafe)(e, &stuck)
		l.statuses = []*record.Status{&stuck}
	}),

	each("recovery: a quorum is back within 15 s", func(e *evidence) []record.Fault { return e.Faults }, func(e *evidence, f *record.Fault) finding {
		if !f.Outage && f.Unreached == 0 {
			return irrelevant
		}
		return demand(e.answeredAfter(f.End) <= f.End+rejoinBound, "no validator answered")
	}, func(e *evidence, f *record.Fault) { f.End = e.End }),

	each("recovery: a validator that is started answers within 15 s of a quorum", func(e *evidence) []record.Call { return e.Starts }, rejoined,
		func(_ *evidence, start *record.Call) { start.Validator = "one that never answers" }),

	// Every rule of safety would hold for a validator that always said retry.
	each("recovery: each validator says valid at each level after the last fault", willingness, func(_ *evidence, w *willing) finding {
		return demand(w.valid > 0, "never")
	}, func(_ *evidence, w *willing) { w.valid = 0 }),

	each("recovery: no validator ends by itself", func(e *evidence) [][]string { return [][]string{e.Exits} }, none, blemish),
}

// rejoined demands that "rejoining takes at most 15 s once the other voters have a quorum, or all voters are up and most still have a log."
func rejoined(e *evidence, start *record.Call) finding {
	from := start.Sent
	for _, f := range e.Faults { // They are in the order of their ends.
		if (f.Outage || slices.Contains(f.CutOff, start.Validator)) && f.Begin < from+rejoinBound {
			from = max(from, f.End)
		}
	}
	answered := slices.ContainsFunc(e.statuses[start.Validator], func(s *record.Status) bool { return start.Sent < s.Sent && s.Received <= from+rejoinBound })
	return demand(answered, "no status came by %.3f s", (from + rejoinBound).Seconds())
}

func none(_ *evidence, list *[]string) finding {
	return demand(len(*list) == 0, "%d times", len(*list))
}
func blemish(_ *evidence, list *[]string) { *list = []string{"doctored"} }

type willing struct {
	validator string
	level     record.Level
	valid     int
}

func willingness(e *evidence) (all []willing) {
	var since record.Time
	for _, f := range e.Faults {
		since = max(since, f.End)
	}
	for _, name := range e.Validators {
		for level := record.CrossUnsafe; level <= record.Finalized; level++ {
			w := willing{validator: name, level: level}
			for _, c := range e.Checks {
				if c.Sent > since && c.Validator == name && c.Verdict == record.Valid && c.Level == level {
					w.valid++
				}
			}
			all = append(all, w)
		}
	}
	return all
}
