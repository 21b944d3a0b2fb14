package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sequencer"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// agentNiceness lets a node answer a poll, and an entry point submit its checks, while every agent is sending a block.
// Agents may use all of the simulator's cores in return. In a real network none of them shares a machine with another.
const agentNiceness = 5

// shareCores holds each validator to its cores. Where the machine has enough, they are its own,
// and the simulator and the agents keep off them.
func (r *run) shareCores() error {
	if r.ValidatorCores == 0 {
		return nil
	}
	cpus, err := fault.CPUs()
	if err != nil {
		return err
	}
	validators := r.local(r.Workload.Validators())
	for _, n := range validators {
		n.program.Env = append(n.program.Env, fmt.Sprint("GOMAXPROCS=", r.ValidatorCores))
	}
	simulated := slices.DeleteFunc(r.processes(r.Workload.Nodes()), func(n *node) bool { return n.name.IsValidator() })
	spare := len(cpus) - len(validators)*r.ValidatorCores
	if spare < min(len(simulated), r.ValidatorCores) {
		r.say("too few cores to give each validator its own: holding them by GOMAXPROCS alone")
		return nil
	}
	for i, n := range validators {
		n.program.CPUs = cpus[spare+i*r.ValidatorCores:][:r.ValidatorCores]
	}
	if r.store != nil {
		simulated = append(simulated, r.store)
	}
	for _, n := range simulated {
		n.program.CPUs = r.coresOf(n, cpus[:spare])
		if n.name.IsAgent() && sequencer.IsHeavy(r.Workload) {
			n.program.CPUs, n.program.Nice = cpus[:spare], agentNiceness
		}
		if n.name.Role() == history.SharedProcess && sequencer.IsHeavy(r.Workload) {
			n.program.Env = append(n.program.Env, fmt.Sprint("GOMAXPROCS=", len(n.program.CPUs)))
			n.program.CPUs, n.cpusInRun = nil, n.program.CPUs
		}
	}
	return nil
}

// coresOf returns a process's part of the cores that the validators have left. Under a load that fills those, the entry
// points keep to a half, and the others to two thirds. Otherwise, once the entry points fall behind, their many threads
// starve the chains. The parts overlap, as chains are busiest in a rollback, and entry points in a halt.
// See journal/a-simulator-that-fits.md.
func (r *run) coresOf(n *node, spare []int) []int {
	if !sequencer.IsHeavy(r.Workload) || r.Hosts != nil || len(spare) < 3 {
		return spare
	}
	if n.name.Role() == workload.RoleEntry || n.name == history.SharedEntries {
		return spare[:(len(spare)+1)/2]
	}
	return spare[(len(spare)+2)/3:]
}

// confineAtStart takes the rest of the machine from the processes that have had it to prepare on.
func (r *run) confineAtStart(ctx context.Context) (err error) {
	for _, n := range r.processes(r.Workload.Nodes()) {
		if n.cpusInRun != nil && sleep.Until(ctx, r.Start.Add(-sequencer.PrepareMargin)) {
			err = errors.Join(err, n.confine())
		}
	}
	return err
}

func (n *node) confine() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.program.CPUs = n.cpusInRun; n.process == nil {
		return nil
	}
	return n.process.Confine(n.cpusInRun)
}
