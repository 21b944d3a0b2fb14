package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/meridian-network/belay/audit/record"
)

// Validator is one `belay serve`. Only Dial and StartBeside are safe for concurrent use.
type Validator struct {
	Name       string
	Cluster    string // its name
	RPC, Admin string // addresses, for Dial

	belay, dir string
	peer       string // the address that the other validators use
	namespace  namespace
	recorder   *record.Recorder
	process    *os.Process
	killed     atomic.Bool
	ended      chan struct{}
}

// Dial connects to an address of the validator. Clients are never cut off from it.
func (v *Validator) Dial(address string) (net.Conn, error) { return v.namespace.dial(address) }

// Start runs the process, unless it is running.
func (v *Validator) Start() error {
	if v.ended != nil {
		select {
		case <-v.ended:
		default:
			return nil
		}
	}
	log, err := v.openLog()
	if err != nil {
		return err
	}
	defer log.Close()
	start := record.Call{Validator: v.Name, Sent: v.recorder.Now()}
	v.recorder.Write(func(r *record.Record) { r.Starts = append(r.Starts, start) })
	fmt.Fprintf(log, "--- started at %.3f s\n", start.Sent.Seconds())
	serve := exec.Command(v.belay, "serve", "--config", filepath.Join(v.dir, "belay.yaml"))
	serve.Stdout, serve.Stderr = log, log
	// In our own session, a paused validator would be sent SIGHUP if the shell that started us ended.
	serve.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	if err := v.namespace.start(serve); err != nil {
		return err
	}
	v.process, v.ended = serve.Process, make(chan struct{})
	v.killed.Store(false)
	go func() {
		defer close(v.ended)
		if err := serve.Wait(); !v.killed.Load() {
			exit := fmt.Sprintf("%s ended by itself at %.3f s: %v", v.Name, v.recorder.Now().Seconds(), err)
			v.recorder.Write(func(r *record.Record) { r.Exits = append(r.Exits, exit) })
		}
	}()
	return nil
}

// Command runs one of belay's commands beside the validator, with its configuration. Its output goes to the validator's log.
func (v *Validator) Command(args ...string) error {
	log, err := v.openLog()
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- belay %s, at %.3f s\n", strings.Join(args, " "), v.recorder.Now().Seconds())
	command := exec.Command(v.belay, append(args, "--config", filepath.Join(v.dir, "belay.yaml"))...)
	command.Stdout, command.Stderr = log, log
	command.Stdin = strings.NewReader("yes\n") // A restore asks in person about blocks whose batch is final. These chains obey their notices.
	if err = v.StartBeside(command); err == nil {
		err = command.Wait()
	}
	if err != nil {
		return fmt.Errorf("belay %s: %w; see %s", strings.Join(args, " "), err, log.Name())
	}
	return nil
}

// StartBeside starts a program in the validator's network namespace.
func (v *Validator) StartBeside(program *exec.Cmd) error { return v.namespace.start(program) }

// Backup is where the validator's backup is kept.
func (v *Validator) Backup() string { return filepath.Join(v.dir, "backup") }

func (v *Validator) openLog() (*os.File, error) {
	return os.OpenFile(filepath.Join(v.dir, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
}

// Kill ends the process as a crash would, and waits until it is gone.
func (v *Validator) Kill() {
	v.killed.Store(true)
	_ = v.process.Kill() // It may have ended already.
	<-v.ended
}

// Pause freezes the process. Requests queue up at it.
func (v *Validator) Pause() {
	_ = v.process.Signal(syscall.SIGSTOP) // An end by itself is recorded elsewhere.
	time.Sleep(100 * time.Millisecond)    // Its threads stop one by one.
}

// Wake undoes Pause.
func (v *Validator) Wake() { _ = v.process.Signal(syscall.SIGCONT) }

// CopyDisk keeps the data folder as it is at this instant, for OldDisk.
func (v *Validator) CopyDisk() error {
	v.Pause()
	defer v.Wake()
	if err := os.RemoveAll(v.data() + ".old"); err != nil {
		return err
	}
	return exec.Command("cp", "-a", "--sparse=always", v.data(), v.data()+".old").Run()
}

// OldDisk puts back what CopyDisk kept.
func (v *Validator) OldDisk() error {
	return errors.Join(os.RemoveAll(v.data()), os.Rename(v.data()+".old", v.data()))
}

// EmptyDisk empties the data folder.
func (v *Validator) EmptyDisk() error {
	return errors.Join(os.RemoveAll(v.data()), os.Mkdir(v.data(), 0o700))
}

// MoveLogAway leaves a stopped validator its index.
func (v *Validator) MoveLogAway() error { return os.RemoveAll(filepath.Join(v.data(), "log")) }

// HasSaid reports whether any of the validator's processes has logged some words.
func (v *Validator) HasSaid(words string) bool {
	log, err := v.openLog()
	if err != nil {
		return false
	}
	defer log.Close()
	said, _ := os.ReadFile(log.Name())
	return strings.Contains(string(said), words)
}

// DamageDisk writes a few bytes of noise at intervals into the start of every file, where its content is.
func (v *Validator) DamageDisk() error {
	return filepath.WalkDir(v.data(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		for at := int64(40); err == nil && at+4 <= min(info.Size(), 1<<20); at += 701 {
			_, err = file.WriteAt([]byte(rand.Text()[:4]), at)
		}
		return err
	})
}

func (v *Validator) data() string { return filepath.Join(v.dir, "data") }
