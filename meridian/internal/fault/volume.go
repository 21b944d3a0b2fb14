package fault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// volumeSize is what a volume can hold. Its image takes only what is written.
const volumeSize = "4G"

// ImageSuffix turns the path at which a volume is mounted into that of its image.
const ImageSuffix = ".image"

// A Volume is a real ext4 file system in a file, which can lose power and fill up.
type Volume struct{ path string }

// NewVolume mounts an empty file system at path. The caller must have been started with IsolatedAsRoot,
// so nobody else sees the mount, and it ends with the caller.
func NewVolume(path string) (*Volume, error) {
	if os.Getenv(isolatedEnv) != asRoot {
		return nil, errors.New("refusing to change the machine's own mounts")
	}
	v := &Volume{path}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	if err := run("mkfs.ext4", "-q", "-F", "-m", "0", "-E", "lazy_journal_init=1", v.image(), volumeSize); err != nil {
		return nil, err
	}
	return v, v.mount()
}

func run(program string, args ...string) error {
	if said, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, said)
	}
	return nil
}

func (v *Volume) image() string { return v.path + ImageSuffix }

func (v *Volume) mount() error { return run("mount", "-o", "loop,noinit_itable", v.image(), v.path) }

// Unmount leaves the image. It waits a little, as a child that is being started holds copies of its parent's files.
func (v *Volume) Unmount() (err error) {
	for range 100 {
		if err = unix.Unmount(v.path, 0); !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// LosePower drops all that has not reached the device, and mounts what is left. Nobody may be using the volume.
// It fails unless a file that it wrote just before, and did not sync, is seen to be lost.
func (v *Volume) LosePower() error {
	canary := filepath.Join(v.path, fmt.Sprint("unsynced-", time.Now().UnixNano()))
	if err := os.WriteFile(canary, []byte("unsynced"), 0o600); err != nil {
		return err
	}
	for _, step := range []func() error{v.shutDown, v.Unmount, v.mount} {
		if err := step(); err != nil {
			return err
		}
	}
	if left, _ := os.ReadFile(canary); string(left) == "unsynced" {
		return errors.New("a write that was never synced outlived the loss of power")
	}
	return nil
}

// shutDown stops ext4 at once, without its data or its journal being flushed.
func (v *Volume) shutDown() error {
	const shutdown, flushNothing = 0x8004587d, 2
	folder, err := os.Open(v.path)
	if err != nil {
		return err
	}
	defer folder.Close()
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(folder.Fd()), &own), unix.Stat(filepath.Dir(v.path), &parent)); err != nil {
		return err
	}
	if own.Dev == parent.Dev {
		return fmt.Errorf("nothing is mounted at %s, and this would shut down the machine's own disk", v.path)
	}
	return unix.IoctlSetPointerInt(int(folder.Fd()), shutdown, flushNothing)
}

func (v *Volume) filler() string { return filepath.Join(v.path, "filler") }

// Fill takes all the room that is left, until MakeRoom. It may be called again, to take what others have freed since.
func (v *Volume) Fill() error {
	file, err := os.OpenFile(v.filler(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for step := int64(1 << 30); step >= 1024; {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if err = unix.Fallocate(int(file.Fd()), 0, info.Size(), step); errors.Is(err, syscall.ENOSPC) {
			step /= 32
		} else if err != nil && !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
	return nil
}

// MakeRoom undoes Fill.
func (v *Volume) MakeRoom() error { return os.Remove(v.filler()) }
