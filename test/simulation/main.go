// Command simulation runs whole clusters of Belay from a seed, in one thread and in simulated time,
// and holds all that they say against the promises. See docs/testing.md.
//
// It works only when built by the command in ./build, which puts the validators under the scheduler in ./sched.
//
//	truth.go, sequencer.go    the chains and settlement, as they really are
//	node.go                   what their nodes show
//	machine.go, network.go    a validator's disk and links
//	faults.go, clients.go     what goes wrong, and what is asked meanwhile
//	judge.go, recovery.go     the promises
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"time"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to run; a single one prints its trace")
	cores     = flag.Int("cores", runtime.NumCPU(), "how many to run at once")
	keepGoing = flag.Bool("keep-going", false, "go on after a violation")
	verbose   = flag.Bool("v", false, "put the validators' debug lines in the trace")
	worker    = flag.Bool("worker", false, "run the seeds in this process, and print the result as JSON")
	profile   = flag.String("profile", "", "write a worker's CPU profile to this `file`")
)

// seedsPerWorker is small enough to keep the cores level, and to stop soon after a violation.
const seedsPerWorker = 10

// result sums up some seeds.
type result struct {
	Seeds          int
	Simulated, CPU time.Duration
	Counts         map[string]int
	Violations     map[uint64]string
}

func newResult() *result { return &result{Counts: map[string]int{}, Violations: map[uint64]string{}} }

func (r *result) add(other *result) {
	r.Seeds, r.Simulated, r.CPU = r.Seeds+other.Seeds, r.Simulated+other.Simulated, r.CPU+other.CPU
	for what, count := range other.Counts {
		r.Counts[what] += count
	}
	maps.Copy(r.Violations, other.Violations)
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	var total *result
	switch {
	case *worker:
		work()
		return
	case *seeds == 1:
		total = simulate(*firstSeed, os.Stdout)
	default:
		total = shareOut()
		total.print(os.Stdout)
	}
	for _, seed := range slices.Sorted(maps.Keys(total.Violations)) {
		fmt.Printf("seed %d breaks %s\n", seed, total.Violations[seed])
	}
	if len(total.Violations) > 0 {
		log.Fatalf("To see a trace: make simulate SEED=%d", slices.Min(slices.Collect(maps.Keys(total.Violations))))
	}
}

func work() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(800)
	if file, err := os.Create(*profile); err == nil && pprof.StartCPUProfile(file) == nil {
		defer pprof.StopCPUProfile()
	}
	total := newResult()
	for k := range *seeds {
		total.add(simulate(*firstSeed+k, nil))
	}
	if err := json.NewEncoder(os.Stdout).Encode(total); err != nil {
		log.Fatal(err)
	}
}

// shareOut gives the seeds to other processes, for each can run only one simulation at a time.
func shareOut() *result {
	var mu sync.Mutex
	total, next, end := newResult(), *firstSeed, *firstSeed+*seeds
	take := func(done *result) (first, count uint64) {
		mu.Lock()
		defer mu.Unlock()
		if total.add(done); len(total.Violations) == 0 || *keepGoing {
			first, count = next, min(seedsPerWorker, end-next)
			next += count
		}
		return first, count
	}
	var workers sync.WaitGroup
	for range *cores {
		workers.Go(func() {
			for first, count := take(newResult()); count > 0; {
				first, count = take(runWorker(first, count))
			}
		})
	}
	workers.Wait()
	return total
}

func runWorker(first, count uint64) *result {
	var output bytes.Buffer
	command := exec.Command(os.Args[0], "-worker", "-seed", fmt.Sprint(first), "-seeds", fmt.Sprint(count))
	command.Stdout, command.Stderr = &output, os.Stderr
	done := newResult()
	if err := errors.Join(command.Run(), json.Unmarshal(output.Bytes(), done)); err != nil {
		log.Fatalf("seeds %d to %d: %v", first, first+count-1, err)
	}
	done.CPU = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	return done
}

func (r *result) print(to io.Writer) {
	for _, what := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(to, "%11d  %s\n", r.Counts[what], what)
	}
	fmt.Fprintf(to, "%d seeds, %.0f simulated seconds, %.0f for each second of a core, %d violations\n",
		r.Seeds, r.Simulated.Seconds(), r.Simulated.Seconds()/r.CPU.Seconds(), len(r.Violations))
}
