package runner

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/meridian/fault"
	"github.com/meridian-network/belay/internal/meridian/history"
	"github.com/meridian-network/belay/internal/meridian/workload"
	"github.com/meridian-network/belay/message"
)

const (
	sampleEvery = 500 * time.Millisecond
	// samplesPerLine sets how often a line of figures is shown.
	samplesPerLine = 20
	// fallsPerLine bounds how much of a wide cascade is shown.
	fallsPerLine = 12
)

// narrator returns a function that writes a line, with its time in the run.
func narrator(w io.Writer, start time.Time) func(string, ...any) {
	var mu sync.Mutex
	return func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintf(w, "%7.2fs  %s\n", time.Since(start).Seconds(), fmt.Sprintf(format, args...))
	}
}

// sampleUsage records what each process takes of the machine, and now and then shows it.
func (r *run) sampleUsage(ctx context.Context) {
	last := map[string]time.Duration{}
	taken, since := map[string]time.Duration{}, time.Now()
	note := func(name string, u fault.Usage) {
		r.record.Write(&history.Usage{At: history.Now(), Node: name, CPUSeconds: u.CPU.Seconds(), MemoryBytes: u.ResidentBytes})
		if before, seen := last[name]; seen {
			taken[name] += max(u.CPU-before, 0)
		}
		last[name] = u.CPU
	}
	for samples := 1; sleep(ctx, sampleEvery); samples++ {
		_ = os.Chtimes(r.path(pulseFile), time.Time{}, time.Now()) // a stale pulse only lengthens a recorded outage
		if u, err := fault.UsageOf(os.Getpid()); err == nil && r.keepsRecord() {
			note("runner", u)
		}
		for _, n := range r.local(r.Workload.Nodes()) {
			if p := n.current(); p != nil {
				if u, err := p.Usage(); err == nil {
					note(string(n.name), u)
				}
			}
		}
		if samples%samplesPerLine == 0 {
			r.showFigures(taken, time.Since(since))
			taken, since = map[string]time.Duration{}, time.Now()
		}
	}
}

func (r *run) showFigures(taken map[string]time.Duration, over time.Duration) {
	var busiest, simulator time.Duration
	for name, cpu := range taken {
		if workload.Node(name).IsValidator() {
			busiest = max(busiest, cpu)
		} else {
			simulator += cpu
		}
	}
	leader, _ := r.lastLeader.Load().(workload.Node)
	r.say("leader: %s; cores: %.2f for the busiest validator, %.2f for the simulator",
		cmp.Or(leader, "none"), busiest.Seconds()/over.Seconds(), simulator.Seconds()/over.Seconds())
}

// showProgress keeps track of the leader, and shows each cascade as Belay reports it.
func (r *run) showProgress(ctx context.Context) {
	var shown hexutil.Uint64
	for sleep(ctx, sampleEvery) {
		leader, ok := r.askLeader(ctx)
		var notices []api.Notice
		if ok && r.keepsRecord() && r.call(ctx, r.nodes[leader], rpcService, &notices, "belay_notices", shown) == nil {
			for _, notice := range notices {
				r.say("%s", r.describeNotice(notice))
				shown = notice.Number
			}
		}
	}
}

func (r *run) describeNotice(n api.Notice) string {
	var falls []string
	for _, fall := range n.Chains[:min(len(n.Chains), fallsPerLine)] {
		if fall.RebuildOn == nil || fall.LastReplaced == nil {
			falls = append(falls, fmt.Sprintf("%s loses a level", r.nameOf(fall.ChainID)))
		} else {
			falls = append(falls, fmt.Sprintf("%s back %d", r.nameOf(fall.ChainID), fall.LastReplaced.Number-fall.RebuildOn.Number))
		}
	}
	if more := len(n.Chains) - len(falls); more > 0 {
		falls = append(falls, fmt.Sprintf("and %d more", more))
	}
	return fmt.Sprintf("notice %d, %s at %s's block %d: %s", n.Number, n.Cause, r.nameOf(n.Fault.ChainID), n.Fault.Block.Number, strings.Join(falls, ", "))
}

func (r *run) nameOf(id message.ChainID) workload.Node {
	for i, pace := range r.plan.Chains {
		if pace.ID == id {
			return workload.RoleChain.Node(i)
		}
	}
	return workload.SettlementNode
}
