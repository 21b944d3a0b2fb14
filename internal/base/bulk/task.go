package bulk

import (
	"context"
	"sync"
	"time"
)

// Class says how urgent some work is.
type Class uint8

// The classes, the most urgent first.
const (
	Published Class = iota
	Awaited
	Spare
	// Draft is for a block that is still being built. It may never be published.
	Draft
)

const (
	// Work that has been admitted gives way for only this long, as it holds a connection, and its node would seem slow.
	admittedGivesWay = 500 * time.Millisecond
	// A block that has been read is finished ahead of those that began up to this much earlier.
	finishingLead = 250 * time.Millisecond
	// A task queues jobs until they have mostQueuedBytes of input, and goes on once half are taken. When checks fill
	// the cores, its reader waits milliseconds for one, and the workers must not run dry meanwhile.
	mostQueuedBytes = 2 << 20
	// A job counts as at least leastJobBytes, as its buffer is that large.
	leastJobBytes = 128 << 10
)

// Task is a stream of jobs, such as one reading of a block. The workers take the jobs of the task that is due first.
type Task struct {
	// The queue's lock guards all of it.
	class Class
	// jobs wait for a worker, and queuedBytes is what they count as.
	jobs        []job
	queuedBytes int
	hasRoom     sync.Cond
	// due is when it began, unless it gives way. It moves on as the task uses the workers, so that one which has had
	// over half of them falls behind those that begin now. No chain's huge block can then hold up another's.
	due time.Time
}

func newTask(class Class, due time.Time) *Task { return &Task{class: class, due: due} }

func finishing() *Task { return newTask(Published, time.Now().Add(-finishingLead)) }

func weigh(inputBytes int) int { return max(inputBytes, leastJobBytes) }

// goesBefore reports whether its next job is ahead of another task's. A draft waits however long the others take.
func (t *Task) goesBefore(other *Task) bool {
	if isDraft := t.class == Draft; isDraft != (other.class == Draft) {
		return !isDraft
	}
	return t.due.Before(other.due)
}

// NewDraft returns the task of a block that is still being built.
func NewDraft() *Task { return newTask(Draft, time.Now()) }

// Publish gives a draft's task the place of a published block's.
func Publish(draft, as *Task) { processQueue().publish(draft, as) }

func (q *queue) publish(draft, as *Task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if draft.class, draft.due = as.class, as.due; draft.class == Published {
		q.published.Add(int64(len(draft.jobs)))
	}
}

type taskKey struct{}

// WithTask has the reads that are made with a context done as one task.
func WithTask(ctx context.Context, t *Task) context.Context {
	return context.WithValue(ctx, taskKey{}, t)
}

// TaskOf returns a context's task. If it has none, that is a new one, with the place of a block that is published now.
func TaskOf(ctx context.Context) *Task {
	if t, has := ctx.Value(taskKey{}).(*Task); has {
		return t
	}
	return newTask(Published, time.Now())
}
