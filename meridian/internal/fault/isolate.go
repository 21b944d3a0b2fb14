package fault

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

const isolatedEnv, asRoot = "MERIDIAN_ISOLATED", "root"

// The main thread stands for the whole process in /proc, and never ends. Keeping it for
// the main goroutine means that it is never the one moved into a host.
func init() { runtime.LockOSThread() }

// Isolated returns a command that runs in user and network namespaces of its own, where
// an ordinary user may call NewNetwork. It is killed if the caller dies.
func Isolated(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), isolatedEnv+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return cmd
}

// IsolatedAsRoot is Isolated for a program that also calls NewVolume. No user namespace may mount ext4, so only root can start it.
func IsolatedAsRoot(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), isolatedEnv+"="+asRoot)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	return cmd
}

// IsIsolated reports whether this process was started with either.
func IsIsolated() bool { return os.Getenv(isolatedEnv) != "" }
