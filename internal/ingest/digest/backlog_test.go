package digest

import "testing"

func TestTheBacklogOfManyChainsMakesNoPlanLongerThanThatOf120(t *testing.T) {
	const chains = 1200
	w := newWorld(t, 1, chains)
	w.publish(0, maxUndigested)
	w.pass(beat)
	w.wantRunning(maxChainFetches, "with a backlog")
	if tasks := len(w.validators[0].queues[0].tasks); chains*tasks > 120*maxUndigested {
		t.Errorf("each plan looks at %d tasks of a chain", tasks)
	}
}
