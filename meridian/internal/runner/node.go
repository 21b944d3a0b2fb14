package runner

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// restartDelay passes before a node that ended by itself is started again.
	restartDelay = time.Second
	// stopGrace is how long a node has to write out its history and end.
	stopGrace = 20 * time.Second
)

// node keeps one process in the state that the faults in force ask for.
type node struct {
	name workload.Node
	// local says that this machine runs it. Of others, only addrs is known.
	local   bool
	addrs   []string
	dir     string
	program fault.Program
	// cpusInRun, unless nil, become the program's CPUs as the run starts.
	cpusInRun []int
	// runsIn is set if the node has no process of its own. Of its program, only Host is then used.
	runsIn *node
	// onCrash is told of an end that no fault asked for, once the node runs again.
	onCrash func(n *node, at time.Time, how error)

	crashes atomic.Int64

	machine

	// disk is held while a validator's data folder is copied or harmed. It guards emptied,
	// which says that some event has emptied that folder.
	disk    sync.Mutex
	emptied bool

	mu sync.Mutex
	// process is nil unless the node has been launched, and kills is zero.
	process *fault.Process
	// kills and pauses count the faults in force, which may overlap.
	kills, pauses int
	// throttles counts the slow_cpu events and the caps on CPU that have the process stopped just now.
	throttles int
	retired   bool
	// extraArgs are for the next start alone.
	extraArgs []string
}

func (n *node) launch() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.launchLocked()
}

func (n *node) launchLocked() (err error) {
	if n.process != nil || n.kills > 0 || n.retired {
		return nil
	}
	program := n.program
	program.Args, n.extraArgs = slices.Concat(program.Args, n.extraArgs), nil
	if n.process, err = program.Start(); err != nil {
		return err
	}
	go n.supervise(n.process)
	if n.pauses+n.throttles > 0 {
		return n.process.Pause()
	}
	return nil
}

func (n *node) nextStartWith(args ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.extraArgs = args
}

func (n *node) supervise(p *fault.Process) {
	how := p.Wait()
	at := time.Now()
	n.mu.Lock()
	crashed := n.process == p
	if crashed {
		n.process = nil
	}
	n.mu.Unlock()
	if !crashed {
		return
	}
	n.crashes.Add(1)
	starved := n.endedForLackOfRoom()
	time.Sleep(restartDelay)
	if err := n.launch(); starved && err == nil {
		n.starved.Add(1)
	} else {
		n.onCrash(n, at, errors.Join(how, err))
	}
}

// kill ends the process with SIGKILL, and keeps the node down until revive.
func (n *node) kill() (revive func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.kills++
	if n.process != nil {
		err = n.process.Kill()
		n.process = nil
	}
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.kills--
		return n.launchLocked()
	}, err
}

// pause keeps the process stopped until wake, even if it is killed and restarted meanwhile.
func (n *node) pause() (wake func() error, err error) { return n.suspend(&n.pauses) }

// suspend stops the process until wake, and counts that in n.pauses or n.throttles.
func (n *node) suspend(count *int) (wake func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*count++
	if n.process != nil {
		err = n.process.Pause()
	}
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		*count--
		if n.pauses+n.throttles > 0 || n.process == nil {
			return nil
		}
		return n.process.Resume()
	}, err
}

// harmed reports whether a kill or a pause is in force.
func (n *node) harmed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.kills+n.pauses > 0
}

// current returns the node's process, or nil if it is down.
func (n *node) current() *fault.Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// retire stops the node for good.
func (n *node) retire() error {
	n.mu.Lock()
	n.retired = true
	n.mu.Unlock()
	return n.stop()
}

// stop ends the node's process in good order.
func (n *node) stop() error {
	n.mu.Lock()
	p := n.process
	n.process = nil
	n.mu.Unlock()
	if p == nil {
		return nil
	}
	return p.Stop(stopGrace)
}

func (n *node) isRetired() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.retired
}
