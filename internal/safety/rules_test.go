package safety_test

import (
	"errors"
	"testing"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/safety"
)

// foundedBy returns the state of a cluster whose first record names some rules. Release de916af3 named none.
func foundedBy(t *testing.T, rules safety.Rules) *safety.State {
	opening := safety.NewRestarted(0, nil)
	opening.Rules = rules
	opened, err := new(safety.State).Apply(opening)
	if err != nil {
		t.Fatal(err)
	}
	return mustApply(t, opened, newHarness(t, 2).state.Network())
}

func TestRulesOfANewClusterAreTheLatest(t *testing.T) {
	opened := mustApply(t, foundedBy(t, safety.NewRestarted(0, nil).Rules), &safety.Activate{Rules: safety.LatestRules})
	if bare := newHarness(t, 2).state; opened.Rules() != safety.LatestRules || bare.Rules() != safety.LatestRules {
		t.Errorf("they are %d, and %d with no opening record", opened.Rules(), bare.Rules())
	}
}

func TestRulesRiseByARecordAndOutlastACheckpoint(t *testing.T) {
	old := foundedBy(t, 0)
	for _, c := range []struct {
		name  string
		state *safety.State
		want  safety.Rules
	}{
		{"as de916af3 left it", old, safety.Rules1},
		{"activated", mustApply(t, old, &safety.Activate{Rules: safety.Rules2}), safety.Rules2},
		{"after all voters start", mustApply(t, old, safety.NewRestarted(0, nil)), safety.CommonRules},
		{"restored", old.WithLatestRules(0), safety.LatestRules},
	} {
		restored, err := safety.Restore(c.state.Checkpoint())
		if err != nil || c.state.Rules() != c.want || restored.Rules() != c.want {
			t.Errorf("%s: rules %d, want %d in it and in its checkpoint: %v", c.name, c.state.Rules(), c.want, err)
		}
	}
	if old.Fingerprint() == old.WithLatestRules(0).Fingerprint() {
		t.Error("replicas that go by different rules would not notice")
	}
}

func TestRulesNeverFall(t *testing.T) {
	state := foundedBy(t, safety.Rules2)
	if _, err := state.Apply(&safety.Activate{Rules: safety.Rules1}); !errors.Is(err, safety.ErrNoNews) {
		t.Errorf("activating earlier rules: %v", err)
	}
	opening := safety.NewRestarted(0, nil)
	opening.Rules = 0
	if got := mustApply(t, state, opening).Rules(); got != safety.Rules2 {
		t.Errorf("a restart has made them %d", got)
	}
}

func TestRulesThatThisBuildLacksAreNoMereRefusal(t *testing.T) {
	opening := safety.NewRestarted(0, nil)
	opening.Rules = safety.LatestRules + 1
	for _, record := range []safety.Record{opening, &safety.Activate{Rules: opening.Rules}} {
		if _, err := foundedBy(t, 0).Apply(record); !errors.Is(err, format.ErrLater) || safety.IsRefusal(err) {
			t.Errorf("%T: %v", record, err)
		}
	}
}
