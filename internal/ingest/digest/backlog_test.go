package digest

import "testing"

func TestTheBacklogOfManyChainsMakesNoPlanLongerThanThatOf120(t *testing.T) {
	const chains = 240
	w, tasks := newWorld(t, 1, chains), 0
	for chain := range chains {
		w.publish(chain, maxUndigested)
	}
	w.pass(beat)
	for _, q := range w.validators[0].queues {
		tasks += len(q.tasks)
	}
	if w.wantRunning(maxFetches, "with a backlog"); tasks > 120*maxUndigested {
		t.Errorf("each plan looks at %d tasks", tasks)
	}
}
