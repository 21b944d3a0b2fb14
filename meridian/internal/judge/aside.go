package judge

import (
	"cmp"
	"slices"
)

// A rule about delays cannot tell whose doing one is while something else may cause it. The rule then
// stands aside, and the report says so, so that nobody takes its silence for a pass.

// The reasons for which a rule stands aside.
const (
	asideDisturbed = "a validator had lately been disturbed"
	asideFlood     = "there was a flood"
	asideUnreached = "the chain was out of reach"
	asideSlow      = "their p99 was over 50 ms outside floods too"
	asideOutage    = "settlement had just been out of reach"
	asideBusy      = "the machine had stalled the simulator too"
	asideFew       = "there were too few to judge by"
)

type aside struct {
	rule rule
	why  string
}

// SetAside counts the cases that a rule covers, but that it did not judge for one reason.
type SetAside struct {
	Rule  string `json:"rule"`
	Why   string `json:"why"`
	Times int64  `json:"times"`
}

func (r rule) String() string { return string(rules[r].promise) + "/" + rules[r].name }

// standsAside counts a case that a rule does not judge if a condition is met, and returns the condition.
func (f *findings) standsAside(r rule, why string, condition bool) bool {
	if condition {
		f.setAside[aside{r, why}]++
	}
	return condition
}

func (f *findings) reportUnjudged(report *Report) {
	report.NotExamined, report.SetAside = []string{}, []SetAside{}
	for r := range ruleCount {
		if f.examined[r] == 0 {
			report.NotExamined = append(report.NotExamined, r.String())
		}
	}
	for key, times := range f.setAside {
		report.SetAside = append(report.SetAside, SetAside{key.rule.String(), key.why, times})
	}
	slices.SortFunc(report.SetAside, func(a, b SetAside) int { return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Why, b.Why)) })
}
