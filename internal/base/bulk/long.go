package bulk

import "sync"

const (
	// shortBytes of input take about a millisecond.
	shortBytes = 512 << 10
	// Each queue of long jobs takes inputs of up to sizeStep times those of the one before.
	sizeStep = 8
)

// longTurns has a token for each long job that is running, by its size.
var longTurns = [...]chan struct{}{newTurns(), newTurns(), newTurns()}

func newTurns() chan struct{} { return make(chan struct{}, max(1, cores/2)) }

// goLong runs a long job. If those took the workers, each of another block's many short ones would wait for one.
// So a long job waits only for those of about its own size.
func goLong(inputBytes int, done *sync.WaitGroup, job func()) {
	size := 0
	for most := sizeStep * shortBytes; inputBytes > most && size < len(longTurns)-1; most *= sizeStep {
		size++
	}
	longTurns[size] <- struct{}{}
	done.Go(func() {
		defer func() { <-longTurns[size] }()
		job()
	})
}
