package bulk

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

var (
	cores = runtime.GOMAXPROCS(0)
	// processQueue starts the workers when the first job comes.
	processQueue = sync.OnceValue(func() *queue {
		q := newQueue(max(1, cores-1), &publishedJobs)
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + q.workers)
		for range q.workers {
			go q.work()
		}
		return q
	})
	// publishedJobs is that queue's count. To read it starts no worker.
	publishedJobs atomic.Int64
)

type job struct {
	inputBytes int
	done       *sync.WaitGroup
	run        func()
}

// queue has the jobs that wait for a worker, and the work that waits to be admitted.
type queue struct {
	workers int
	// published counts the jobs of [Published] tasks.
	published *atomic.Int64

	mu      sync.Mutex
	hasJobs sync.Cond
	// tasks has those with jobs that wait.
	tasks []*Task
	// spareWorkers counts the workers that have a [Spare] job.
	spareWorkers int
	admission
	meter
}

func newQueue(workers int, published *atomic.Int64) *queue {
	q := &queue{workers: workers, published: published}
	q.hasJobs.L = &q.mu
	return q
}

// push adds a job, once its task has room.
func (q *queue) push(t *Task, inputBytes int, done *sync.WaitGroup, run func()) {
	done.Add(1)
	q.mu.Lock()
	for t.hasRoom.L = &q.mu; t.queuedBytes >= mostQueuedBytes; {
		t.hasRoom.Wait()
	}
	if len(t.jobs) == 0 {
		q.tasks = append(q.tasks, t)
	}
	t.jobs, t.queuedBytes = append(t.jobs, job{inputBytes, done, run}), t.queuedBytes+weigh(inputBytes)
	if t.class == Published {
		q.published.Add(1)
	}
	q.mu.Unlock()
	q.hasJobs.Signal()
}

func (q *queue) work() {
	runtime.LockOSThread()
	giveWay()
	for {
		q.runNext()
	}
}

// runNext waits for a job, and runs the one that is due first.
func (q *queue) runNext() {
	t, class, j := q.take()
	began := time.Now()
	j.run()
	took := time.Since(began)
	q.mu.Lock()
	if class == Spare {
		q.spareWorkers--
		q.hasJobs.Signal() // This worker may take another class next.
	}
	t.due = t.due.Add(2 * took / time.Duration(q.workers))
	q.note(t.class, j.inputBytes, took)
	q.charge(t.class, j.inputBytes)
	q.admit()
	q.mu.Unlock()
	j.done.Done()
}

func (q *queue) take() (*Task, Class, job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	first := q.firstDue()
	for ; first < 0; first = q.firstDue() {
		q.hasJobs.Wait()
	}
	t := q.tasks[first]
	j := t.jobs[0]
	if t.jobs = slices.Delete(t.jobs, 0, 1); len(t.jobs) == 0 {
		q.tasks = slices.Delete(q.tasks, first, first+1)
	}
	if t.queuedBytes -= weigh(j.inputBytes); t.queuedBytes <= mostQueuedBytes/2 {
		t.hasRoom.Signal()
	}
	switch t.class {
	case Published:
		q.published.Add(-1)
	case Spare:
		q.spareWorkers++
	case Awaited, Draft:
	}
	return t, t.class, j
}

// firstDue returns the index of the task whose job is next, or -1. Spare work gets at most half of the workers, so that
// it is spread out, and leaves the checks their cores.
func (q *queue) firstDue() int {
	first, takesSpare := -1, q.spareWorkers < max(1, q.workers/2)
	for k, t := range q.tasks {
		if (t.class != Spare || takesSpare) && (first < 0 || t.goesBefore(q.tasks[first])) {
			first = k
		}
	}
	return first
}
