package runner

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// floodNice keeps a flood to the CPU that the simulated nodes can spare. A flood that starved
// them would be charged to Belay.
const floodNice = 15

// flood aims a process at each validator, so that each has its own limit of open files.
func (r *run) flood(_ context.Context, f *firing) (func() error, error) {
	var programs []fault.Program
	var floods []*fault.Process
	lift := func() (err error) {
		var reports []string
		for i, flood := range floods {
			if flood.Stop(stopGrace) == nil {
				reports = append(reports, lastLine(programs[i].Log))
			}
		}
		if len(reports) == 0 {
			return errors.New("the flood reached no validator")
		}
		f.record.Detail = strings.Join(reports, "; ")
		r.say("%s", f.record.Detail)
		return nil
	}
	for _, name := range r.Workload.Validators() {
		program := r.floodProgram(name, f.Event)
		flood, err := program.Start()
		if err != nil {
			return lift, err
		}
		programs, floods = append(programs, program), append(floods, flood)
	}
	return lift, nil
}

func (r *run) floodProgram(target workload.Node, e workload.Event) fault.Program {
	return fault.Program{
		Path: r.Meridian, Log: r.path(nodesFolder, fmt.Sprintf("flood-%s-%s.log", e.With, target)),
		Host: r.witness, CPUs: r.nodes[workload.SettlementNode].program.CPUs, Nice: floodNice,
		Args: []string{
			"flood", "--workload", r.path(workloadFile), "--start", r.Start.Format(time.RFC3339Nano),
			"--target", r.nodes[target].addrs[rpcService], "--with", e.With, fmt.Sprint("--factor=", e.Factor),
		},
	}
}
