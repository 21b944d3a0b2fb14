package check

import (
	"testing"
	"time"
)

// Each call of Await may be brief, and most of the time may pass between two of them, while a node is waited for.
func TestALookAtHeldChecksIsDueHoweverTheCallsFall(t *testing.T) {
	for _, apart := range []time.Duration{10 * time.Millisecond, lookPace, 3 * lookPace} {
		questions, now := make([]Question, 100), time.Unix(1000, 0)
		for looked := now; len(questions) > 0; now, questions = now.Add(apart), questions[1:] {
			if lookIsDue(questions, now) != (now.Sub(looked) >= lookPace) {
				t.Fatalf("with calls %v apart, the one that came %v after the last look was wrong", apart, now.Sub(looked))
			} else if now.Sub(looked) >= lookPace {
				looked = now
			}
		}
	}
}
