package runner

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/fault"
	"github.com/meridian-network/belay/meridian/internal/store"
)

// What a run's folder holds.
const (
	lockFile      = "meridian.lock"
	workloadFile  = "workload.yaml"
	endpointsFile = "endpoints.json"
	envFile       = "env"
	secretFile    = "jwt.hex"
	socketFile    = "inject.sock"
	historyFolder = "history"
	nodesFolder   = "nodes"
	// machinesFolder holds what was gathered from other machines, and linksFile the network to them.
	machinesFolder = "machines"
	linksFile      = "links.json"
	// pulseFile holds the run's start, and is touched while the runner lives.
	pulseFile = "pulse"

	// ReportJSON and ReportHTML are the judge's, and go when the run that they describe does.
	ReportJSON = "report.json"
	ReportHTML = "report.html"
)

// leftovers are what a new run removes from its folder.
var leftovers = []string{endpointsFile, envFile, secretFile, socketFile, historyFolder, nodesFolder, machinesFolder, linksFile, pulseFile, ReportJSON, ReportHTML}

// lockFolder claims a run's folder. It refuses one in use, and one where it would remove a stranger's files.
func lockFolder(dir string) (unlock func(), err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if !exists(filepath.Join(dir, lockFile)) {
		for _, name := range append(leftovers, workloadFile) {
			if exists(filepath.Join(dir, name)) {
				return nil, fmt.Errorf("%s holds a %s that no run made: choose another folder", dir, name)
			}
		}
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another run is using %s: %w", dir, err), lock.Close())
	}
	return func() { _ = lock.Close() }, nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (r *run) path(names ...string) string {
	return filepath.Join(append([]string{r.Dir}, names...)...)
}

// lastPulse returns when an earlier runner of this same run was last alive, if there was one.
func (r *run) lastPulse() (at time.Time, resumed bool) {
	text, errRead := os.ReadFile(r.path(pulseFile))
	info, errStat := os.Stat(r.path(pulseFile))
	if r.Hosts == nil || errRead != nil || errStat != nil || string(text) != fmt.Sprint(r.Start.UnixNano()) {
		return time.Time{}, false
	}
	return info.ModTime(), true
}

func (r *run) firstPulse() error {
	return os.WriteFile(r.path(pulseFile), fmt.Append(nil, r.Start.UnixNano()), 0o644)
}

// freshFolder removes an earlier run, and writes what the nodes will read.
func (r *run) freshFolder() error {
	for _, name := range leftovers {
		if err := os.RemoveAll(r.path(name)); err != nil {
			return err
		}
	}
	text, err := r.Workload.Marshal()
	if err != nil {
		return err
	}
	secret := sha256.Sum256([]byte(rand.Text()))
	if r.Hosts != nil {
		// The machines share nothing but their start. Like the rest of such a run, this needs a private network.
		secret = sha256.Sum256(fmt.Append(nil, r.Start.UnixNano()))
	}
	return errors.Join(
		os.WriteFile(r.path(workloadFile), text, 0o644),
		os.WriteFile(r.path(secretFile), hex.AppendEncode(nil, secret[:]), 0o600))
}

func (r *run) readSecret() (err error) {
	r.secret, err = client.ReadSecret(r.path(secretFile))
	return err
}

// RemoveData frees the disk that a finished run's validators and their store took. Logs and the history stay.
func RemoveData(o Options) error {
	err := os.RemoveAll(store.Objects(filepath.Join(o.Dir, nodesFolder, string(storeNode))))
	for _, name := range o.Workload.Validators() {
		err = errors.Join(err, os.RemoveAll(o.dataFolder(string(name))), os.RemoveAll(filepath.Join(o.Dir, nodesFolder, string(name), volumeFolder+fault.ImageSuffix)))
	}
	return err
}

func (o Options) dataFolder(validator string) string {
	if o.DataDir != "" {
		return filepath.Join(o.DataDir, "meridian-"+validator)
	}
	if needsVolumes(o.Workload) {
		return filepath.Join(o.Dir, nodesFolder, validator, volumeFolder, "data")
	}
	return filepath.Join(o.Dir, nodesFolder, validator, "data")
}
