package notes

import "golang.org/x/sys/unix"

// birthNanos returns when the file was made, or zero if its file system does not say.
func (f File) birthNanos() int64 {
	var about unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, string(f), 0, unix.STATX_BTIME, &about) != nil || about.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return about.Btime.Sec*1e9 + int64(about.Btime.Nsec)
}
