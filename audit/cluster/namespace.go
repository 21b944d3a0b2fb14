package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const insideVariable = "BELAY_AUDIT_INSIDE"

// Enter moves the program into user and network namespaces of its own, by running
// it again there. It returns in that second process only, or with an error.
func Enter() error {
	if os.Getenv(insideVariable) != "" {
		return raiseLoopback()
	}
	runtime.LockOSThread() // The death signal follows the thread.
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env = append(os.Environ(), insideVariable+"=1")
	again.Stdout, again.Stderr = os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if err := again.Run(); again.ProcessState == nil {
		return fmt.Errorf("the audit needs unprivileged user namespaces: %w", err)
	}
	os.Exit(again.ProcessState.ExitCode())
	return nil
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request), unix.Close(socket))
}

// namespace is a thread with a network namespace of its own, which has only a
// loopback. Sockets and processes made on that thread belong to it.
type namespace chan func()

func newNamespace() (namespace, error) {
	n, started := make(namespace), make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			err = raiseLoopback()
		}
		started <- err
		for f := range n {
			f()
		}
	}()
	return n, <-started
}

func (n namespace) do(f func() error) error {
	done := make(chan error)
	n <- func() { done <- f() }
	return <-done
}

// start runs a program in the namespace, on all but a quarter of the cores. Those are left to this process, which is every node and
// link. Each validator takes the cores that it sees for its own, so under a flood they would leave it too few, and starve their own nodes.
func (n namespace) start(program *exec.Cmd) error {
	return n.do(func() error {
		var all unix.CPUSet
		if err := unix.SchedGetaffinity(0, &all); err != nil {
			return err
		}
		rest := all
		for core := 0; rest.Count() > all.Count()-all.Count()/4; core++ {
			rest.Clear(core)
		}
		if err := unix.SchedSetaffinity(0, &rest); err != nil {
			return err
		}
		return errors.Join(program.Start(), unix.SchedSetaffinity(0, &all)) // The program inherits this thread's cores.
	})
}

func (n namespace) dial(address string) (conn net.Conn, err error) {
	err = n.do(func() (err error) {
		conn, err = net.DialTimeout("tcp", address, time.Second)
		return err
	})
	return conn, err
}
