package raftlog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// memberNote is the file that holds a [protocol.MemberNote]. It is in tmpfs, which no backup or snapshot of a disk has.
// Its sum covers the boot ID, so it counts only in the boot that wrote it. A nil note holds nothing.
type memberNote struct {
	file *os.File
	boot []byte
}

// MemberNotePath returns where a voter keeps its note. To delete that file is as safe as a reboot.
func MemberNotePath(cfg Config) string {
	return fmt.Sprintf("/dev/shm/belay-%.16x", sha256.Sum256([]byte(cfg.Cluster+"\x00"+cfg.Name+"\x00"+cfg.Dir)))
}

// openMemberNote needs the lock on the log's folder.
func openMemberNote(cfg Config) (*memberNote, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	path := MemberNotePath(cfg)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	var system unix.Statfs_t
	var stat unix.Stat_t
	fd := int(file.Fd())
	err = errors.Join(unix.Fstatfs(fd, &system), unix.Fstat(fd, &stat))
	if err == nil && (system.Type != unix.TMPFS_MAGIC || int(stat.Uid) != os.Geteuid() || stat.Mode&0o077 != 0) {
		err = fmt.Errorf("%s is not a private file in memory", path)
	}
	if err == nil {
		err = unix.Fallocate(fd, 0, 0, int64(binary.Size(protocol.MemberNote{})+sha256.Size))
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(path), file.Close())
	}
	return &memberNote{file, boot}, nil
}

func (n *memberNote) encode(note protocol.MemberNote) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, note) // Its size is fixed.
	sum := sha256.Sum256(slices.Concat(n.boot, data))
	return append(data, sum[:]...)
}

func (n *memberNote) read() (note protocol.MemberNote) {
	if n == nil {
		return note
	}
	data := n.encode(note)
	_, _ = n.file.ReadAt(data, 0)
	if _, err := binary.Decode(data, binary.BigEndian, &note); err != nil || !bytes.Equal(data, n.encode(note)) {
		return protocol.MemberNote{}
	}
	return note
}

// write deletes a note that it cannot renew, or else ends the process. Nothing may be sent that a note does not cover.
func (n *memberNote) write(note protocol.MemberNote) {
	if n == nil {
		return
	}
	if _, err := n.file.WriteAt(n.encode(note), 0); err != nil {
		if err := os.Remove(n.file.Name()); err != nil && !errors.Is(err, os.ErrNotExist) {
			panic(err)
		}
	}
}

func (n *memberNote) remove() {
	if n != nil {
		_ = errors.Join(os.Remove(n.file.Name()), n.file.Close())
	}
}
