package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/meridian-network/belay/meridian/internal/control"
	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// oldDiskAge is how long before a kill its old disk is copied, if there is that much warning.
const oldDiskAge = 30 * time.Second

// backups are the old disks of all who might be cast in a kill.
type backups map[workload.Node]backup

type backup struct {
	*fault.Backup
	taken time.Time
}

func (b backups) discard() {
	for _, unused := range b {
		_ = unused.Discard() // at worst it takes up room
	}
}

// backUp copies disks well before the kill that needs one, and well after the run's start if it can.
func (r *run) backUp(ctx context.Context, f *firing) error {
	if !sleep.Until(ctx, f.due.Add(-min(oldDiskAge, f.due.Sub(r.Start)*2/3))) {
		return ctx.Err()
	}
	candidates := []workload.Node{f.Node}
	if r.nodes[f.Node] == nil {
		candidates = r.voters()
	}
	for _, n := range r.local(candidates) {
		data := r.dataFolder(string(n.name))
		n.disk.Lock()
		copied, err := fault.TakeBackup(data, fmt.Sprintf("%s.old-%x", data, rand.Uint32()))
		n.disk.Unlock()
		if f.backup[n.name] = (backup{copied, time.Now()}); err != nil {
			return fmt.Errorf("copy %s's disk: %w", n.name, err)
		}
	}
	return nil
}

func (r *run) kill(ctx context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	revive, err := n.kill()
	if err != nil {
		return revive, err
	}
	f.record.Applied = history.Now()
	disk, err := r.harmDisk(n, f)
	f.record.Detail = fmt.Sprintf("%s died of SIGKILL%s", n.name, disk)
	return func() error {
		if f.Behind > 0 {
			n.nextStartWith(fmt.Sprint("--behind=", f.Behind), fmt.Sprint("--catch-up=", f.CatchUp))
			return errors.Join(revive(), control.Call(ctx, n.url(rpcService), nil, control.MethodAwaitCaughtUp))
		}
		err := revive()
		if n.name.IsValidator() {
			r.timeReturn(n, f.Disk)
		}
		return err
	}, err
}

// harmDisk does to a dead validator's data folder what the event asks, and says what it did.
func (r *run) harmDisk(n *node, f *firing) (string, error) {
	if f.Disk == workload.DiskKeep {
		return "", nil
	}
	n.disk.Lock()
	defer n.disk.Unlock()
	data := r.dataFolder(string(n.name))
	switch f.Disk {
	case workload.DiskUnsynced:
		if n.volume == nil {
			return "", errNoMachine
		}
		return ", and its disk lost power", n.volume.LosePower()
	case workload.DiskOld:
		old := f.backup[n.name]
		return fmt.Sprintf(", and got its disk of %v ago", time.Since(old.taken).Round(time.Second)), old.Restore(data)
	case workload.DiskDamaged:
		files, err := fault.Damage(data, rand.New(rand.NewPCG(r.Workload.Seed, uint64(f.At))))
		if err == nil && files == 0 && n.emptied {
			return ", and its disk was still empty from an earlier kill", nil
		} else if err == nil && files == 0 {
			err = errors.New("its disk held nothing to damage")
		}
		return fmt.Sprintf(", and %d of its files were damaged", files), err
	}
	n.emptied = true
	return ", and its disk was emptied", fault.Empty(data)
}

func (r *run) pause(_ context.Context, f *firing) (func() error, error) {
	n := r.nodes[f.cast.of(f.Node)]
	f.record.Detail = fmt.Sprintf("%s is stopped", n.name)
	return n.pause()
}
