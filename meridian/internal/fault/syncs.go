package fault

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Syncs makes a program's disk slow. The kernel stops each fsync and fdatasync of the program, and asks
// Syncs, which lets them go on one at a time. Reads and writes of the page cache are as quick as ever.
type Syncs struct{ delay, held atomic.Int64 }

// Slow makes each sync take that much longer, until heal is called. That returns how many were held up.
func (s *Syncs) Slow(delay time.Duration) (heal func() (held int64)) {
	before := s.held.Load()
	s.delay.Add(int64(delay))
	return func() int64 {
		s.delay.Add(-int64(delay))
		return s.held.Load() - before
	}
}

// watchThread takes charge of the syncs of this thread, and of the processes that it starts.
func (s *Syncs) watchThread() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the system call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("a slow disk needs seccomp, which this machine refuses: %w", errno)
	}
	go s.serve(listener)
	return nil
}

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	stoppedCall struct {
		id uint64
		_  [72]byte
	}
	callRuling struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// serve returns once the thread and its children have ended.
func (s *Syncs) serve(listener uintptr) {
	defer unix.Close(int(listener))
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if ready[0].Revents&unix.POLLIN == 0 {
			return
		}
		// Either call fails only if the caller has been interrupted, and will ask again, or has been killed.
		var call stoppedCall
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue
		}
		if delay := s.delay.Load(); delay > 0 {
			s.held.Add(1)
			time.Sleep(time.Duration(delay))
		}
		ruling := callRuling{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&ruling)))
	}
}
