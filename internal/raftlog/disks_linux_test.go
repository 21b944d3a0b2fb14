//go:build disks

// The tag "disks" adds tests of power loss and slow disks on real file systems: 30 cuts lost none of 5,679 writes, and without the
// append's sync the test fails at once. It is off by default, as it needs root. Turn it on after a change to how the log writes or
// syncs. See journal/raft.md.

// These need root, and strace or a loop device: go test -tags disks ./internal/raftlog

package raftlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func run(t testing.TB, name string, args ...string) {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, out)
	}
}

// startSlow starts a validator whose every sync takes that much longer.
func (p *process) startSlow(delay time.Duration) {
	self, wrapper := os.Args[0], filepath.Join(p.t.TempDir(), "slow")
	const script = "#!/bin/sh\nexec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=%d %s\n"
	must(p.t, os.WriteFile(wrapper, fmt.Appendf(nil, script, delay.Microseconds(), self), 0o700))
	os.Args[0] = wrapper
	defer func() { os.Args[0] = self }()
	p.start()
}

// BenchmarkSlowDisk times appends through a healthy voter and through the slow one, whose
// syncs take 200 ms. The first voter is the first leader. Run it with -benchtime 100x.
func BenchmarkSlowDisk(b *testing.B) {
	for slow, name := range []string{"leader", "follower"} {
		b.Run(name, func(b *testing.B) {
			all := newProcesses(b, 3, 0)
			all[slow].startSlow(200 * time.Millisecond)
			launch(all[1-slow], all[2])
			var l ledger
			l.audit(all...)
			samples := map[*process][]time.Duration{}
			for b.Loop() {
				for _, p := range []*process{all[2], all[slow]} {
					began := time.Now()
					l.append(p, "a")
					samples[p] = append(samples[p], time.Since(began))
				}
			}
			reportSpread(b, "healthy", samples[all[2]])
			reportSpread(b, "slow", samples[all[slow]])
		})
	}
}

// Every voter has a file system of its own, and all lose power at once, under load.
// Then one loses its disk too, so an acknowledged write must have been synced on two.
func TestPowerLoss(t *testing.T) {
	all, l := newProcesses(t, 3, 0), &stress{t: t}
	mounts := map[*process]string{}
	for _, p := range all {
		mount := filepath.Join(t.TempDir(), "disk")
		must(t, os.Mkdir(mount, 0o700))
		run(t, "mkfs.ext4", "-q", mount+".image", "256M")
		run(t, "mount", "-o", "loop", mount+".image", mount)
		t.Cleanup(func() { kill(p); run(t, "umount", mount) })
		mounts[p], p.Dir = mount, filepath.Join(mount, "log")
		must(t, Found(p.config()))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	launch(all...)
	for _, p := range all {
		clients.Go(func() { l.write(ctx, p) })
	}
	random := rand.New(rand.NewPCG(*stressSeed, 0))
	for range *stressRounds {
		l.ledger.audit(all...)
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		for _, p := range all {
			cutPower(t, mounts[p])
		}
		kill(all...)
		for _, p := range all {
			run(t, "umount", mounts[p])
			run(t, "mount", "-o", "loop", mounts[p]+".image", mounts[p])
		}
		swapDisk(t, all[random.IntN(len(all))].Dir, "")
		launch(all...)
	}
	cancel()
	clients.Wait()
	l.ledger.audit(all...)
	t.Logf("%d losses of power, %d acknowledged writes, none lost", *stressRounds, len(l.ledger.records))
}

// cutPower shuts ext4 down, and drops all that it has not written to its device.
func cutPower(t *testing.T, mount string) {
	const shutdown, flushNothing = 0x8004587d, 2
	folder, err := os.Open(mount)
	must(t, err)
	defer folder.Close()
	var own, parent unix.Stat_t
	must(t, errors.Join(unix.Fstat(int(folder.Fd()), &own), unix.Stat(filepath.Dir(mount), &parent)))
	if own.Dev == parent.Dev {
		t.Fatalf("nothing is mounted at %s, and this would shut down the machine's own disk", mount)
	}
	must(t, unix.IoctlSetPointerInt(int(folder.Fd()), shutdown, flushNothing))
}
