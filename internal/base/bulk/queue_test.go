package bulk

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// bench is a queue whose one worker is the test itself.
type bench struct {
	*queue
	t    *testing.T
	done sync.WaitGroup
	ran  []string
}

func onBench(t *testing.T, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) { test(&bench{queue: newQueue(1, new(atomic.Int64)), t: t}) })
}

// add queues a job that takes a millisecond.
func (b *bench) add(t *Task, name string) {
	b.push(t, 1, &b.done, func() { b.ran = append(b.ran, name); time.Sleep(time.Millisecond) })
}

func (b *bench) wantOrder(want ...string) {
	b.t.Helper()
	for b.ran = nil; len(b.tasks) > 0; {
		b.runNext()
	}
	if !slices.Equal(b.ran, want) {
		b.t.Errorf("the jobs ran in the order %v, and not %v", b.ran, want)
	}
}

// await has some work wait for its turn. It is named in admitted once it has one, which it ends at once.
func (b *bench) await(ctx context.Context, class Class, name string, admitted chan<- string) {
	go func() {
		ctx, end := b.awaitTurn(ctx, class)
		if ctx.Err() == nil {
			admitted <- name
		}
		end()
	}()
	synctest.Wait()
}

func TestPublishedBlocksGoFirstAndTheOldestOfThem(t *testing.T) {
	onBench(t, func(b *bench) {
		ctx, end := b.awaitTurn(b.t.Context(), Spare)
		defer end()
		older := TaskOf(b.t.Context())
		time.Sleep(50 * time.Millisecond)
		b.add(NewDraft(), "draft")
		b.add(TaskOf(ctx), "second hashing")
		b.add(TaskOf(b.t.Context()), "newer")
		b.add(older, "older")
		b.add(older, "older")
		b.wantOrder("older", "older", "newer", "second hashing", "draft")
	})
}

func TestADraftTakesItsBlocksPlaceOncePublished(t *testing.T) {
	onBench(t, func(b *bench) {
		draft := NewDraft()
		b.add(draft, "draft")
		if b.published.Load() != 0 {
			b.t.Error("a draft counts as published")
		}
		b.publish(draft, TaskOf(b.t.Context()))
		time.Sleep(time.Millisecond)
		b.add(TaskOf(b.t.Context()), "later")
		if b.wantOrder("draft", "later"); b.published.Load() != 0 {
			b.t.Errorf("%d jobs still count", b.published.Load())
		}
	})
}

func TestADraftGivesWayHoweverLongItHasWaited(t *testing.T) {
	onBench(t, func(b *bench) {
		b.add(NewDraft(), "draft")
		time.Sleep(time.Minute)
		b.add(TaskOf(b.t.Context()), "published")
		b.wantOrder("published", "draft")
	})
}

func TestAHugeBlockHoldsUpNoBlockThatComesAfterIt(t *testing.T) {
	onBench(t, func(b *bench) {
		huge := TaskOf(b.t.Context())
		for range 500 {
			b.add(huge, "huge")
			b.runNext()
		}
		b.add(huge, "huge")
		b.add(TaskOf(b.t.Context()), "small")
		b.wantOrder("small", "huge")
	})
}

func TestWorkThatCanWaitDoesSoBehindABurstButIsNeverStopped(t *testing.T) {
	onBench(t, func(b *bench) {
		admitted := make(chan string, 8)
		burst := func(lasting time.Duration) {
			for began := time.Now(); time.Since(began) < lasting; b.runNext() {
				b.add(TaskOf(b.t.Context()), "")
			}
			synctest.Wait()
		}
		b.add(TaskOf(b.t.Context()), "")
		cancelled, cancel := context.WithCancel(b.t.Context())
		b.await(cancelled, Awaited, "cancelled", admitted)
		cancel()
		for k, name := range []string{"oldest", "older awaited", "newer awaited", "newer spare"} {
			b.await(b.t.Context(), []Class{Spare, Awaited, Awaited, Spare}[k], name, admitted)
			time.Sleep(time.Millisecond)
		}
		if burst(oldestPace / 2); len(admitted) > 0 {
			b.t.Fatalf("%s was admitted in a burst", <-admitted)
		}
		if burst(oldestPace); len(admitted) != 1 || <-admitted != "oldest" {
			b.t.Fatal("a long burst has not admitted just the oldest")
		}
		b.mu.Lock()
		b.turns++ // It leaves one turn, so that they come in order.
		b.mu.Unlock()
		b.runNext()
		got := []string{<-admitted, <-admitted, <-admitted}
		if !slices.Equal(got, []string{"newer awaited", "older awaited", "newer spare"}) {
			b.t.Errorf("after the burst, the order was %v", got)
		}
	})
}

func TestWorkThatHangsKeepsNoOtherFromItsTurn(t *testing.T) {
	onBench(t, func(b *bench) {
		began := time.Now()
		for range 3 {
			_, end := b.awaitTurn(b.t.Context(), Spare)
			defer end()
		}
		if waited := time.Since(began); waited != turnLasts {
			b.t.Errorf("the third waited %v", waited)
		}
	})
}

func TestWorkThatCanWaitDoesSoWhileBlocksWaitToBeFetched(t *testing.T) {
	onBench(t, func(b *bench) {
		admitted := make(chan string, 1)
		b.noteUnfetched(true)
		b.await(b.t.Context(), Awaited, "second hashing", admitted)
		if b.noteUnfetched(false); len(admitted) > 0 {
			b.t.Fatal("it was admitted, as the workers have no job")
		}
		time.Sleep(unfetchedLasts)
		b.noteUnfetched(false)
		if synctest.Wait(); len(admitted) == 0 {
			b.t.Error("it still waits")
		}
	})
}

func TestOnlySpareWorkWaitsForADraft(t *testing.T) {
	onBench(t, func(b *bench) {
		admitted := make(chan string, 2)
		b.add(NewDraft(), "draft")
		b.await(b.t.Context(), Spare, "spare", admitted)
		b.await(b.t.Context(), Awaited, "awaited", admitted)
		if len(admitted) != 1 || <-admitted != "awaited" {
			b.t.Fatal("not just the awaited work was admitted")
		}
		b.runNext()
		<-admitted
	})
}

func TestSpareWorkGetsHalfOfTheWorkers(t *testing.T) {
	onBench(t, func(b *bench) {
		const jobs = 8
		b.workers = 4
		spare, began := newTask(Spare, time.Now()), time.Now()
		for range jobs {
			b.push(spare, 1, &b.done, func() { time.Sleep(time.Millisecond) })
		}
		var left atomic.Int32
		left.Store(jobs)
		for range b.workers {
			go func() {
				for left.Add(-1) >= 0 {
					b.runNext()
				}
			}()
		}
		if b.done.Wait(); time.Since(began) != jobs/2*time.Millisecond {
			b.t.Errorf("%d jobs of 1 ms took %v", jobs, time.Since(began))
		}
	})
}

func TestAReaderRunsAheadOfTheWorkersAndIsWokenSeldom(t *testing.T) {
	onBench(t, func(b *bench) {
		const most = mostQueuedBytes / leastJobBytes
		task := TaskOf(b.t.Context())
		var added atomic.Int32
		go func() {
			for range most + 1 {
				b.add(task, "")
				added.Add(1)
			}
		}()
		for range most / 2 {
			if synctest.Wait(); added.Load() != most {
				b.t.Fatalf("it has added %d jobs", added.Load())
			}
			b.runNext()
		}
		if synctest.Wait(); added.Load() != most+1 {
			b.t.Error("it waits, though half of its jobs are taken")
		}
	})
}
