package indextest

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

// Platter has what a loss of power would leave of a folder: each file's bytes, and each folder's names, as last synced.
type Platter struct {
	root    string
	Failing atomic.Bool

	mu      sync.Mutex
	files   map[string][]byte
	folders map[string][]os.DirEntry
}

func NewPlatter(t *testing.T) *Platter {
	return &Platter{root: t.TempDir(), files: map[string][]byte{}, folders: map[string][]os.DirEntry{}}
}

func (p *Platter) Index() string { return filepath.Join(p.root, "index") }

func (p *Platter) Sync(path string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	info, err := os.Stat(path)
	switch {
	case p.Failing.Load():
		return errors.New("the disk fails")
	case err != nil:
	case info.IsDir():
		p.folders[path], err = os.ReadDir(path)
	default:
		p.files[path], err = os.ReadFile(path)
	}
	return err
}

// AfterPowerLoss returns the index that would be found if the power failed now.
func (p *Platter) AfterPowerLoss(t *testing.T) (dir string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var rebuild func(from, to string) error
	rebuild = func(from, to string) (err error) {
		for _, entry := range p.folders[from] {
			from, to := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
			if entry.IsDir() {
				err = errors.Join(err, os.Mkdir(to, 0o700), rebuild(from, to))
			} else {
				err = errors.Join(err, os.WriteFile(to, p.files[from], 0o600))
			}
		}
		return err
	}
	root := t.TempDir()
	if err := rebuild(p.root, root); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(root, "index")
}
