// Package pushcost measures the CPU that a process spends on pushing receipts to agents, which is Belay's cost and
// not the simulator's. Much of it goes in goroutines of net/http, and in the kernel, so only a profile can tell.
package pushcost

import (
	"bytes"
	"context"
	"runtime/pprof"
	"strconv"
	"sync"
	"time"

	"github.com/google/pprof/profile"

	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	label = "pushing"
	// span is how long one profile lasts, and so bounds what kill -9 can lose. It divides no block time.
	span = 5300 * time.Millisecond
)

// Count calls push. Its CPU counts, and so does that of every goroutine which it starts, for as long as that lives.
// The label says when it began.
func Count(ctx context.Context, push func()) {
	began := history.At(time.Now().Truncate(100 * time.Millisecond))
	pprof.Do(ctx, pprof.Labels(label, strconv.FormatInt(int64(began), 10)), func(context.Context) { push() })
}

// recording is held by the one node that records for its whole process.
var recording sync.Mutex

// Record writes the process's cost between two moments to the history, unless another node is doing so.
func Record(ctx context.Context, w *history.Writer, node workload.Node, from, until time.Time) error {
	if !recording.TryLock() {
		return nil
	}
	defer recording.Unlock()
	for sleep.Until(ctx, from) && ctx.Err() == nil && time.Now().Before(until) {
		record := &history.Pushing{Node: string(node), Began: map[history.Time]float64{}}
		byLabel, err := measure(func() {
			record.From = history.Now()
			sleep.For(ctx, min(span, time.Until(until)))
			record.To = history.Now()
		})
		if err != nil {
			return err
		}
		for began, cpu := range byLabel {
			if record.CPUSeconds += cpu.Seconds(); began >= record.From {
				record.Began[began] = cpu.Seconds()
			}
		}
		w.Write(record)
	}
	return nil
}

// measure returns the CPU that is counted while a function runs, by when each push began.
func measure(during func()) (map[history.Time]time.Duration, error) {
	var packed bytes.Buffer
	if err := pprof.StartCPUProfile(&packed); err != nil {
		return nil, err
	}
	during()
	pprof.StopCPUProfile()
	p, err := profile.Parse(&packed)
	if err != nil {
		return nil, err
	}
	cpu := map[history.Time]time.Duration{}
	for _, sample := range p.Sample {
		if values := sample.Label[label]; len(values) > 0 {
			began, _ := strconv.ParseInt(values[0], 10, 64) // Count wrote it.
			cpu[history.Time(began)] += time.Duration(sample.Value[0] * p.Period)
		}
	}
	return cpu, nil
}
