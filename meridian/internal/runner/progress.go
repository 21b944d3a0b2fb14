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
	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

const (
	sampleEvery  = 500 * time.Millisecond
	figuresEvery = 10 * time.Second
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

// meter turns counters, which fall back to zero when their process restarts, into rates.
type meter struct {
	last, gained map[workload.Node]float64
}

func newMeter() *meter {
	return &meter{map[workload.Node]float64{}, map[workload.Node]float64{}}
}

func (m *meter) observe(name workload.Node, counter float64) {
	m.gained[name] += max(counter-m.last[name], 0)
	m.last[name] = counter
}

// drain returns what the busiest validator has gained since the last call, and the other nodes together.
func (m *meter) drain() (busiestValidator, others float64) {
	for name, gained := range m.gained {
		if name.IsValidator() {
			busiestValidator = max(busiestValidator, gained)
		} else {
			others += gained
		}
	}
	clear(m.gained)
	return busiestValidator, others
}

// sampleUsage records what each process takes of the machine.
func (r *run) sampleUsage(ctx context.Context) {
	for sleep.For(ctx, sampleEvery) {
		_ = os.Chtimes(r.path(pulseFile), time.Time{}, time.Now()) // a stale pulse only lengthens a recorded outage
		for name, u := range r.usage() {
			process := string(name)
			if r.Hosts != nil && (name == history.SharedProcess || name == history.SharedEntries) {
				process += "-on-" + r.Host // Each machine has one.
			}
			r.record.Write(&history.Usage{At: history.Now(), Node: process, CPUSeconds: u.CPU.Seconds(), MemoryBytes: u.ResidentBytes})
		}
	}
}

// usage measures this machine's processes that run, the runner among them.
func (r *run) usage() map[workload.Node]fault.Usage {
	all := map[workload.Node]fault.Usage{}
	if u, err := fault.UsageOf(os.Getpid()); err == nil && r.keepsRecord() {
		all["runner"] = u
	}
	for _, n := range r.processes(r.Workload.Nodes()) {
		if p := n.current(); p != nil {
			if u, err := p.Usage(); err == nil {
				all[n.name] = u
			}
		}
	}
	return all
}

// showFigures shows this machine's load now and then.
func (r *run) showFigures(ctx context.Context) {
	cpu, checks := newMeter(), newMeter()
	for due := r.Start; ctx.Err() == nil; due = due.Add(figuresEvery) {
		late := time.Since(due) > time.Second
		sleep.Until(ctx, due)
		for name, u := range r.usage() {
			cpu.observe(name, u.CPU.Seconds())
		}
		r.countChecks(ctx, checks)
		busiest, simulator := cpu.drain()
		_, answered := checks.drain()
		if due.After(r.Start) && !late && ctx.Err() == nil {
			leader, _ := r.lastLeader.Load().(workload.Node)
			over := figuresEvery.Seconds()
			r.say("%.0f checks/s answered; leader %s; cores: %.2f busiest validator, %.2f simulator",
				answered/over, cmp.Or(leader, "unknown"), busiest/over, simulator/over)
		}
	}
}

func (r *run) countChecks(ctx context.Context, checks *meter) {
	for _, n := range r.local(r.Workload.EntryNodes()) {
		ctx, cancel := context.WithTimeout(ctx, sampleEvery)
		if counts, err := entry.Progress(ctx, n.url(rpcService)); err == nil {
			checks.observe(n.name, float64(counts.Valid+counts.Invalid))
		}
		cancel()
	}
}

// showCascades keeps track of the leader, and shows each cascade as Belay reports it.
func (r *run) showCascades(ctx context.Context) {
	var shown hexutil.Uint64
	for sleep.For(ctx, sampleEvery) {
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
		if fall.FirstReplaced == nil || fall.LastReplaced == nil {
			falls = append(falls, fmt.Sprintf("%s loses a level", r.nameOf(fall.ChainID)))
		} else {
			falls = append(falls, fmt.Sprintf("%s back %d", r.nameOf(fall.ChainID), fall.LastReplaced.Number-fall.FirstReplaced.Number+1))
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
