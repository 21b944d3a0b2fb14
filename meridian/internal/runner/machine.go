package runner

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// volumeFolder is where a validator's own file system is mounted, within its folder.
const volumeFolder = "volume"

// A machine is what a validator would have to itself on a machine of its own. It has only the parts that its workload harms.
type machine struct {
	volume *fault.Volume
	clock  *fault.Clock
	// diskFull is set while an event has filled the volume, and starved counts the times that the validator ended for that.
	diskFull atomic.Bool
	starved  atomic.Int64
}

var errNoMachine = errors.New("this fault must be among the events of the workload that the network was started with")

func stages(w *workload.Workload, do workload.Action) bool {
	return slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.Do == do })
}

// needsVolumes reports whether each validator must have a file system of its own.
func needsVolumes(w *workload.Workload) bool {
	return stages(w, workload.FullDisk) || slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.Disk == workload.DiskUnsynced })
}

func (r *run) buildMachine(n *node) (err error) {
	if stages(r.Workload, workload.SlowDisk) {
		n.program.Syncs = new(fault.Syncs)
	}
	if stages(r.Workload, workload.WrongClock) {
		if n.clock, err = fault.NewClock(filepath.Join(n.dir, "clock")); err != nil {
			return err
		}
		n.program.Env = append(n.program.Env, n.clock.Env())
	}
	if r.Workload.NarrowsLinks() {
		if err := n.program.Host.AllowNarrowing(); err != nil {
			return err
		}
	}
	if !needsVolumes(r.Workload) {
		return nil
	}
	if r.DataDir != "" {
		return errors.New("this workload gives each validator a file system of its own, so leave out --data-dir")
	}
	if n.volume, err = fault.NewVolume(filepath.Join(n.dir, volumeFolder)); err == nil {
		r.cleanups = slices.Insert(r.cleanups, 0, n.volume.Unmount) // after the validator has stopped
	}
	return err
}

// fullDisk goes into the history as a kill that is never surely in force: the validator may end for lack of room, or go on.
func (r *run) fullDisk(ctx context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	if n.volume == nil {
		return nil, errNoMachine
	}
	f.record.Do, f.record.Disk = string(workload.Kill), "full"
	before := n.starved.Load()
	n.diskFull.Store(true)
	err := n.volume.Fill()
	f.record.Applied = history.Now()
	for until := time.Now().Add(f.For); err == nil && time.Now().Before(until) && sleep.For(ctx, 100*time.Millisecond); {
		err = n.volume.Fill()
	}
	f.record.Detail = fmt.Sprintf("%s had no room, and ended %d times for that", n.name, n.starved.Load()-before)
	return func() error {
		f.record.Applied = f.record.Lifted
		defer n.diskFull.Store(false)
		defer sleep.For(ctx, 2*restartDelay) // for one that is just ending to be started again
		return n.volume.MakeRoom()
	}, err
}

// endedForLackOfRoom reports whether an event has filled the node's disk, and its last words name that.
func (n *node) endedForLackOfRoom() bool {
	return n.diskFull.Load() && strings.Contains(lastLine(n.program.Log), syscall.ENOSPC.Error())
}

// slowDisk goes into the history as a slow link: recovery is timed from its end, and it stops no cascade's clock.
func (r *run) slowDisk(_ context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	if n.program.Syncs == nil {
		return nil, errNoMachine
	}
	f.record.Do, f.record.Disk = string(workload.SlowLink), "slow"
	heal := n.program.Syncs.Slow(f.Delay)
	return func() error {
		held := heal()
		if held == 0 {
			return fmt.Errorf("%s synced nothing meanwhile", n.name)
		}
		f.record.Detail = fmt.Sprintf("%d syncs of %s were held up", held, n.name)
		return nil
	}, nil
}

// losePackets too goes into the history as a slow link.
func (r *run) losePackets(_ context.Context, f *firing) (func() error, error) {
	if r.network == nil {
		return nil, errNotIsolated
	}
	f.record.Do, f.record.How = string(workload.SlowLink), "lossy"
	heal, err := r.network.Lose(f.Share)
	return func() error {
		lost, err := heal()
		if lost == 0 {
			return errors.Join(errors.New("no packet was lost"), err)
		}
		f.record.Detail = fmt.Sprintf("%d packets were lost", lost)
		return err
	}, err
}

// wrongClock excuses nothing with the judges, as no promise rests on a wall clock.
func (r *run) wrongClock(ctx context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	if n.clock == nil {
		return nil, errNoMachine
	}
	lift := func() error {
		_, err := n.clock.Step(-f.By)
		return err
	}
	ahead, err := n.clock.Step(f.By)
	if err != nil {
		return lift, err
	}
	f.record.Applied = history.Now()
	said, err := n.date(ctx)
	if err == nil && (time.Until(said)-ahead).Abs() > workload.LeastClockStep/2 {
		err = fmt.Errorf("%s says that it is %v: build it with scripts/build-with-wrong-clock.sh", n.name, said)
	}
	f.record.Detail = fmt.Sprintf("%s says that it is %s", n.name, said.Format(time.DateTime))
	return lift, err
}

// date asks a validator the time. Its admin listener dates even a refusal.
func (n *node) date(ctx context.Context) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url(adminService), nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer response.Body.Close()
	return http.ParseTime(response.Header.Get("Date"))
}
