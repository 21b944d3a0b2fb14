package fault

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

// Backup is a data folder as it once was.
//
// The log index runs to gigabytes, but is only appended to. So its files are linked rather than
// copied, and cut back to the lengths that they had when the backup is restored.
type Backup struct {
	dir     string
	lengths map[string]int64
}

// indexFolder is where a validator keeps its log index, within its data folder.
const indexFolder = "index"

// TakeBackup copies the data folder to a new folder on the same file system. Its owner may be
// running, as it would be for an operator's careless backup, so the copy is not of one moment.
func TakeBackup(data, to string) (*Backup, error) {
	b := &Backup{dir: to, lengths: map[string]int64{}}
	return b, walk(data, func(name string, info fs.FileInfo) error {
		from, to := filepath.Join(data, name), filepath.Join(to, name)
		switch {
		case info.IsDir():
			return os.MkdirAll(to, info.Mode().Perm())
		case strings.HasPrefix(name, indexFolder+"/"):
			b.lengths[name] = info.Size()
			return os.Link(from, to)
		default:
			return copyFile(from, to, info.Size())
		}
	})
}

// Restore puts the backup in the place of the data folder, and so uses it up.
func (b *Backup) Restore(data string) error {
	for name, length := range b.lengths {
		if err := cutBack(filepath.Join(b.dir, name), length); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := Empty(data); err != nil {
		return err
	}
	return errors.Join(os.Remove(data), os.Rename(b.dir, data))
}

// Discard removes a backup that was not restored.
func (b *Backup) Discard() error { return os.RemoveAll(b.dir) }

// cutBack shortens a file to length. It replaces the file, which other backups may share.
func cutBack(path string, length int64) error {
	if info, err := os.Stat(path); err != nil || info.Size() <= length {
		return err
	}
	if err := copyFile(path, path+".cut", length); err != nil {
		return err
	}
	return os.Rename(path+".cut", path)
}

// Empty leaves the data folder as a new disk would be.
func Empty(data string) error {
	if err := os.RemoveAll(data); err != nil {
		return err
	}
	return os.MkdirAll(data, 0o700)
}

// Damage harms every file in the data folder, and returns how many there were. It overwrites
// a few stretches of each with noise, and cuts short one file in four.
func Damage(data string, rng *rand.Rand) (files int, err error) {
	err = walk(data, func(name string, info fs.FileInfo) error {
		if info.IsDir() || info.Size() == 0 {
			return nil
		}
		files++
		return damageFile(filepath.Join(data, name), info.Size(), rng)
	})
	return files, err
}

func damageFile(path string, size int64, rng *rand.Rand) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	// Logs are preallocated, so a uniform offset would mostly hit unused space. Draw from ever
	// shorter prefixes instead.
	for span := size; span > 0 && span >= min(size, 4096); span /= 16 {
		at := rng.Int64N(span)
		noise := make([]byte, min(64, size-at))
		for i := range noise {
			noise[i] = byte(rng.Uint32())
		}
		_, errWrite := f.WriteAt(noise, at)
		err = errors.Join(err, errWrite)
	}
	if rng.IntN(4) == 0 {
		err = errors.Join(err, f.Truncate(rng.Int64N(size)))
	}
	return errors.Join(err, f.Close())
}

// walk visits the folders and plain files under root by their relative names, passing over
// those that vanish meanwhile.
func walk(root string, visit func(name string, info fs.FileInfo) error) error {
	return filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && (info.IsDir() || info.Mode().IsRegular()) {
			name, _ := filepath.Rel(root, path)
			err = visit(name, info)
		}
		if errors.Is(err, fs.ErrNotExist) && path != root {
			return nil
		}
		return err
	})
}

func copyFile(from, to string, length int64) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, io.LimitReader(in, length))
	return errors.Join(err, out.Close())
}
