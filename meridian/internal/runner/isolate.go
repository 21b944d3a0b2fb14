package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// firstDoor is the descriptor of the first listener that Isolate passes on.
const firstDoor = 3

// NeedsIsolation reports whether a workload cuts or slows the network, or mounts file systems.
func NeedsIsolation(w *workload.Workload) bool {
	return w.Network.LongestDelay() > 0 || slices.ContainsFunc(w.Events, touchesNetwork) || w.NarrowsLinks() || needsVolumes(w)
}

func touchesNetwork(e workload.Event) bool {
	return e.Do == workload.Partition || e.Do == workload.SlowLink || e.Do == workload.LosePackets
}

// Isolate runs this same command again in namespaces of its own, and waits for it. It passes on a
// door for each endpoint: a listener on this machine's loopback, which works from inside too.
func Isolate(ctx context.Context, w *workload.Workload) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd, needs := fault.Isolated(self, os.Args[1:]...), "partitions, and slow or narrow links, need user namespaces"
	if needsVolumes(w) {
		cmd, needs = fault.IsolatedAsRoot(self, os.Args[1:]...), "a disk that fills or loses power needs root, and a mount namespace"
	}
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	for range doors(w) {
		listener, err := listenOnLoopback(0)
		if err != nil {
			return err
		}
		door, err := listener.File()
		if err = errors.Join(err, listener.Close()); err != nil {
			return err
		}
		defer door.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, door)
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%s, which this machine refuses: %w", needs, err)
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(syscall.SIGTERM) })()
	return cmd.Wait()
}

func doors(w *workload.Workload) int {
	return 2*len(w.Validators()) + w.Network.Chains + 1 + len(w.Replicas())
}

// isolatedNetwork returns the network of a process that Isolate started, and nil in any other.
func isolatedNetwork(w *workload.Workload) (*fault.Network, error) {
	if !fault.IsIsolated() {
		return nil, nil
	}
	for i := range doors(w) {
		syscall.CloseOnExec(firstDoor + i)
	}
	return fault.NewNetwork(w.Network.LinkDelay, w.Network.RegionDelay)
}

// openDoor leads the door with that index to an address inside, and returns its address outside.
func (r *run) openDoor(index int, inside string) (outside string, err error) {
	file := os.NewFile(uintptr(firstDoor+index), "door")
	door, err := net.FileListener(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return "", err
	}
	r.cleanups = append(r.cleanups, door.Close)
	go func() {
		for visitor, err := door.Accept(); err == nil; visitor, err = door.Accept() {
			go usher(visitor.(*net.TCPConn), inside)
		}
	}()
	return door.Addr().String(), nil
}

func usher(visitor *net.TCPConn, inside string) {
	defer visitor.Close()
	node, err := net.DialTimeout("tcp", inside, 5*time.Second)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(node, visitor)
		_ = node.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(visitor, node)
}
