package fault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// Program says what to run, and where.
type Program struct {
	Path string
	Args []string
	// Env is added to the caller's environment.
	Env []string
	// Log is the file to which its output is appended.
	Log string
	// Host is its place on a Network, or nil for the caller's own network.
	Host *Host
	// CPUs are those that it may run on, or nil for all.
	CPUs []int
	// Nice, unless zero, is its niceness.
	Nice int
	// Syncs, unless nil, can slow its disk.
	Syncs *Syncs
}

// Process is a running Program. It never outlives the caller, even one that gets SIGKILL.
type Process struct {
	cmd    *exec.Cmd
	exited chan struct{}
	err    error // set before exited is closed
}

// Start runs the program.
func (g Program) Start() (*Process, error) {
	log, err := os.OpenFile(g.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &Process{cmd: exec.Command(g.Path, g.Args...), exited: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), g.Env...)
	p.cmd.Stdout, p.cmd.Stderr = log, log
	// In a group of its own, it is spared the terminal's ^C, and can be stopped in good order.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	go func() {
		// A child inherits its namespace, CPUs and niceness from the thread that forks it, and
		// Pdeathsig fires when that thread ends. So each has a thread for life.
		runtime.LockOSThread()
		err := g.placeThread()
		if err == nil {
			err = p.cmd.Start()
		}
		if started <- err; err == nil {
			p.err = p.cmd.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (g Program) placeThread() error {
	if g.Host != nil {
		if err := netns.Set(g.Host.ns); err != nil {
			return err
		}
	}
	if g.Syncs != nil {
		if err := g.Syncs.watchThread(); err != nil {
			return err
		}
	}
	if g.Nice != 0 {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), g.Nice) // It fails only if the caller is nicer still.
	}
	if g.CPUs == nil {
		return nil
	}
	return unix.SchedSetaffinity(0, setOf(g.CPUs))
}

func setOf(cpus []int) *unix.CPUSet {
	set := new(unix.CPUSet)
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return set
}

// Confine holds all the process's threads to some CPUs. It goes on until it finds no new thread, since one that
// starts meanwhile may have inherited the old CPUs.
func (p *Process) Confine(cpus []int) error {
	confined := map[int]bool{}
	for before := -1; len(confined) > before; {
		before = len(confined)
		if err := p.cmd.Process.Signal(syscall.Signal(0)); err != nil { // Once it has ended, its ID may be another's.
			return err
		}
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.cmd.Process.Pid))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name()) // Each is a number.
			if err := unix.SchedSetaffinity(id, setOf(cpus)); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			confined[id] = true
		}
	}
	return nil
}

// CPUs returns those that the caller may run on.
func CPUs() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &set); err != nil {
		return nil, err
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// Wait waits for the process to end, and says how it did, unless that was well.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

// Kill sends SIGKILL, and returns once the process has ended.
func (p *Process) Kill() error {
	err := p.cmd.Process.Kill()
	<-p.exited
	return err
}

// Stop asks the process to end, and kills it if it has not within grace.
func (p *Process) Stop(grace time.Duration) error {
	_ = p.cmd.Process.Signal(syscall.SIGTERM) // it fails only if the process has ended
	_ = p.Resume()
	select {
	case <-p.exited:
		return p.err
	case <-time.After(grace):
		return errors.Join(fmt.Errorf("killed, having ignored SIGTERM for %v", grace), p.Kill())
	}
}

// Pause sends SIGSTOP, and returns once the kernel shows the process stopped.
func (p *Process) Pause() error {
	if err := p.cmd.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		proc, err := procfs.NewProc(p.cmd.Process.Pid)
		if err != nil {
			return err
		}
		if stat, err := proc.Stat(); err != nil || stat.State == "T" {
			return err
		}
	}
	return errors.New("the process did not stop")
}

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.cmd.Process.Signal(syscall.SIGCONT) }

// CPUTime is the total since the process started. It is cheaper to read than its Usage, and far finer.
func (p *Process) CPUTime() (time.Duration, error) {
	const scheduledTime = 2 // This is how clock_getcpuclockid(3) names a process's clock.
	var used unix.Timespec
	err := unix.ClockGettime(int32(^p.cmd.Process.Pid<<3|scheduledTime), &used)
	return time.Duration(used.Nano()), err
}

// Usage is what a process has taken of its machine.
type Usage struct {
	// CPU is the total since it started.
	CPU time.Duration
	// ResidentBytes leaves out mapped files, which the kernel can take back.
	ResidentBytes uint64
}

// Usage measures the process now.
func (p *Process) Usage() (Usage, error) { return UsageOf(p.cmd.Process.Pid) }

// UsageOf measures any process now.
func UsageOf(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, errStat := proc.Stat()
	status, errStatus := proc.NewStatus()
	cpu := time.Duration(stat.CPUTime() * float64(time.Second))
	return Usage{cpu, status.RssAnon + status.RssShmem}, errors.Join(errStat, errStatus)
}
