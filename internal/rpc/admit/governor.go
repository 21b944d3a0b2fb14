package admit

import (
	"runtime"
	"syscall"
	"time"
)

// Cores is how many the process may use. It is read at the start, before package bulk adds to GOMAXPROCS.
var Cores = float64(runtime.GOMAXPROCS(0))

const (
	governorInterval = 100 * time.Millisecond
	// busy is the part of its cores above which a process has no time to spare.
	busy = 0.85
	// leastShare is the least part of its cores that a class is left with.
	leastShare = 0.25
)

// governor lowers the rate of a class while the process is busy. Prices are only estimates, made
// on one machine, and the validator may have heavy work of its own. It looks only while the
// class has a queue, so a class that stays within its rate never notices it.
type governor struct {
	cores, share float64
	// The process had used so much CPU time at the last look.
	lookedAt time.Time
	used     time.Duration
}

func (g *governor) due(now time.Time) bool { return now.Sub(g.lookedAt) >= governorInterval }

// observe takes the process's CPU time so far, and returns the cores that the class may use.
func (g *governor) observe(now time.Time, used time.Duration) float64 {
	elapsed := now.Sub(g.lookedAt).Seconds()
	if (used - g.used).Seconds() > busy*Cores*elapsed {
		g.share = max(leastShare, g.share*0.8)
	} else {
		g.share = min(1, g.share+elapsed/2)
	}
	g.lookedAt, g.used = now, used
	return g.cores * g.share
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
