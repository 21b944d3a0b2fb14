package cluster

import (
	"slices"
	"testing"
	"testing/synctest"
)

func TestAnOverloadedValidatorGivesUpItsShareUnlessTooManyWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, overloaded := newHealth("a"), true
		p.Overloaded = func() bool { return overloaded }
		p.StartWork()
		works := func(b, c beat) bool {
			p.hear(map[string]beat{"b": b, "c": c})
			return slices.ContainsFunc(p.Workers(), func(w Worker) bool { return w.Self }) && p.beat().Working
		}
		if works(working, working) || !p.beat().Overloaded {
			t.Error("it keeps its share, though the others could take it")
		}
		if !works(working, beat{Working: true, Overloaded: true}) {
			t.Error("it leaves all the work to one")
		}
		if overloaded = false; !works(working, working) {
			t.Error("it does not take its share back")
		}
	})
}
