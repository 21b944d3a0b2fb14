package digest

import (
	"errors"
	"testing"
	"time"
)

func TestAFetchThatOnlyWaitedIsTriedAgainSoon(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.publish(0, 1)
	w.pass(50 * time.Millisecond)
	w.each(func(q *queue, task *task) bool {
		q.noteProgress(task, true, w.now)
		q.noteEnd(task, errors.New("the connection has stalled"), w.now)
		return true
	})
	if w.pass(maxRetry); len(w.validators[0].running) != 1 {
		t.Errorf("%v after the failure, the block has not been tried again", maxRetry)
	}
}
