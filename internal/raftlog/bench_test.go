package raftlog

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
)

func reportSpread(b *testing.B, name string, samples []time.Duration) {
	slices.Sort(samples)
	for label, at := range map[string]int{"p50": len(samples) / 2, "p99": len(samples) * 99 / 100, "max": len(samples) - 1} {
		b.ReportMetric(samples[at].Seconds()*1000, name+"-"+label+"-ms")
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFailover times an append sent just after the leader is lost, and the leader's return.
// Run it with -benchtime 30x.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, through := range []string{"voter", "reader"} {
			b.Run(fmt.Sprint(fault, "/", through), func(b *testing.B) {
				all := newProcesses(b, 3, 1)
				launch(all...)
				var l ledger
				var failover, back []time.Duration
				for b.Loop() {
					l.audit(all...)
					time.Sleep(10 * DefaultElectionTimeout)
					name := insist[string](all[0], "leader", "")
					i := slices.IndexFunc(all, func(p *process) bool { return p.Voter.Name == name })
					client := map[string]*process{"voter": all[(i+1)%3], "reader": all[3]}[through]
					began := time.Now()
					all[i].signal(fault)
					time.Sleep(time.Millisecond) // for the signal to arrive
					l.append(client, "a")
					failover = append(failover, time.Since(began))
					kill(all[i])
					began = time.Now()
					all[i].start()
					insist[uint64](all[i], "latest", "")
					back = append(back, time.Since(began))
				}
				reportSpread(b, "failover", failover)
				reportSpread(b, "return", back)
			})
		}
	}
}

// arrivals is a machine that says when entries reach it.
type arrivals struct{ latest.Value[uint64] }

func (a *arrivals) Restore(index uint64, _ []byte, _ Electorate) error {
	a.Store(index)
	return nil
}

func (a *arrivals) Apply(entries []Entry) { a.Store(entries[len(entries)-1].Index) }

func (a *arrivals) await(index uint64) {
	for now, changed := a.Watch(); now < index; now, changed = a.Watch() {
		<-changed
	}
}

// BenchmarkAppendToApply times a record of 1 KB from a follower until three voters and a
// reader have all applied it, alone and beside one checkpoint of 30 MB after another.
func BenchmarkAppendToApply(b *testing.B) {
	for _, checkpointBytes := range []int{0, 30 << 20} {
		b.Run(fmt.Sprint("checkpoints of ", checkpointBytes>>20, " MB"), func(b *testing.B) {
			nodes := startCluster(b, 3)
			_, followers := byRole(nodes)
			nodes = append(nodes, newReader(b, "r", nodes))
			start(nodes[3])
			nodes[3].caughtUp()
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			machines := make([]arrivals, len(nodes))
			for i, n := range nodes {
				go func() { _ = n.Follow(ctx, &machines[i]) }()
			}
			go func() {
				for data := make([]byte, checkpointBytes); len(data) > 0 && sleep.For(ctx, time.Millisecond); {
					for i, n := range nodes {
						_ = n.SaveCheckpoint(machines[i].Load(), data)
					}
				}
			}()
			var samples []time.Duration
			for record := make([]byte, 1000); b.Loop(); time.Sleep(time.Millisecond) {
				began := time.Now()
				index, err := followers[0].Append(ctx, record)
				must(b, err)
				for i := range machines {
					machines[i].await(index)
				}
				samples = append(samples, time.Since(began))
			}
			reportSpread(b, "apply", samples)
		})
	}
}
