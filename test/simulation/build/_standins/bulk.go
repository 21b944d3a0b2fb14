package bulk

import (
	"context"

	"github.com/meridian-network/belay/test/simulation/sched"
)

// Go needs no threads of its own, and so no work waits for one.
func Go(done *sched.WaitGroup, job func()) { done.Go(job) }

func GoFor(_ *Task, _ int, done *sched.WaitGroup, job func()) { Go(done, job) }

func Admit(ctx context.Context, _ Class) (context.Context, func()) { return ctx, func() {} }

func Publish(_, _ *Task) {}

func Pace() (publishedBytes, capacity uint64) { return 0, 0 }

func Backlogged() bool { return false }

func NoteUnfetched(bool) {}

func NoteTightLink() {}
