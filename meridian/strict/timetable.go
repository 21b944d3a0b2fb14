package main

import "time"

// A timetable keeps a scene in step with the chains' blocks. Every sleep ends a little late, and on a busy machine
// a lot. So each counts from when the last one was due to end, and the delays do not add up.
type timetable struct{ due time.Time }

func (t *timetable) sleep(d time.Duration) {
	t.due = t.due.Add(d)
	time.Sleep(time.Until(t.due))
}

// lasting is the stretch of an event in which nothing else happens.
func (t *timetable) lasting(d time.Duration) func() { return func() { t.sleep(d) } }

// countFrom must follow any step that takes time of its own, or the next sleep would make up for that.
func (t *timetable) countFrom(moment time.Time) { t.due = moment }

// A stage is the world as one scene's script sees it. Only that script's goroutine may use its timetable.
type stage struct {
	*world
	timetable
}
