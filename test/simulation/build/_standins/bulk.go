package bulk

import "github.com/meridian-network/belay/test/simulation/sched"

// Go needs no threads of its own.
func Go(done *sched.WaitGroup, job func()) { done.Go(job) }

func GoFor(_ int, done *sched.WaitGroup, job func()) { Go(done, job) }
