// Package s3test starts a real S3 server for a test: versitygw, at the version that tools/s3 pins.
package s3test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/fakeclock"
	"github.com/meridian-network/belay/test/proctest"
)

const accessKey, secretKey, bucketName = "test", "test-secret", "history"

var build = sync.OnceValues(func() ([]byte, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("go", "-C", filepath.Join(filepath.Dir(string(goMod)), "tools/s3"), "tool", "-n", "versitygw")
	cmd.Stderr = os.Stderr
	return cmd.Output()
})

// Program returns the path of the server, and builds it if need be.
func Program(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal("building the S3 server:", err)
	}
	return strings.TrimSpace(string(path))
}

// Server has one bucket, and keeps each object as a plain file.
type Server struct {
	// Archive is the configuration that reaches the bucket.
	Archive config.Archive

	t          testing.TB
	root, addr string
	cmd        *exec.Cmd
	stopRelay  func()
}

// Start starts a server on loopback, which ends with the test.
func Start(t testing.TB) *Server {
	t.Helper()
	dir := t.TempDir()
	s := &Server{t: t, root: filepath.Join(dir, "buckets"), addr: freeAddress(t), stopRelay: func() {}}
	s.Archive = config.Archive{
		URL: "s3://" + bucketName + "/belay", Endpoint: "http://" + s.addr, Region: "us-east-1", CredentialsFile: filepath.Join(dir, "credentials"),
	}
	credentials := "[default]\naws_access_key_id = " + accessKey + "\naws_secret_access_key = " + secretKey + "\n"
	if err := errors.Join(os.MkdirAll(filepath.Join(s.root, bucketName), 0o700), os.WriteFile(s.Archive.CredentialsFile, []byte(credentials), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Kill)
	s.Restart()
	return s
}

// freeAddress is on a loopback address that connections do not come from, so none takes the port while the server is down.
// Each server has its own, or two that start together could be given one port, and a test would use the other's bucket.
func freeAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.3.%d.%d:0", rand.IntN(256), 1+rand.IntN(254)))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

// Restart starts a server that was killed, with the objects that it had.
func (s *Server) Restart() {
	s.t.Helper()
	s.cmd = exec.Command(Program(s.t), "--port", s.addr, "--access", accessKey, "--secret", secretKey, "--keep-alive", "--quiet", "posix", "--nometa", s.root)
	proctest.Start(s.t, s.cmd, nil)
	// The server starts in real time, whichever clock the test is on.
	const pause, patience = 5 * time.Millisecond, time.Minute
	for waited := time.Duration(0); !s.listens(); waited += pause {
		if waited > patience {
			s.t.Fatal("the S3 server does not listen")
		}
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(pause))), nil)
	}
	if fakeclock.On() {
		s.startRelay()
	}
}

func (s *Server) listens() bool {
	conn, err := net.Dial("tcp", s.addr)
	return err == nil && conn.Close() == nil
}

// Kill ends the server with SIGKILL.
func (s *Server) Kill() {
	if s.cmd != nil {
		s.stopRelay()
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
		s.cmd = nil
	}
}

// Folder returns where the files of the archive's objects are.
func (s *Server) Folder() string { return filepath.Join(s.root, bucketName, "belay") }

// Objects returns the file of each object, in the order of their names. It leaves out the copy of the agreed log.
func (s *Server) Objects() []string {
	return slices.DeleteFunc(s.files(), func(path string) bool {
		return isOfLogCopy(path) || strings.Contains(path, singlesFolder) || strings.Contains(path, transactionsFolder)
	})
}

const singlesFolder, transactionsFolder = "/blocks/", "/transactions/"

// Singles returns the files of the blocks that are archived singly.
func (s *Server) Singles() []string { return s.filesIn(singlesFolder) }

// Transactions returns the files of blocks' transactions.
func (s *Server) Transactions() []string { return s.filesIn(transactionsFolder) }

func (s *Server) filesIn(folder string) []string {
	return slices.DeleteFunc(s.files(), func(path string) bool { return !strings.Contains(path, folder) })
}

// LogCopy returns the files of the agreed log's copy.
func (s *Server) LogCopy() []string {
	return slices.DeleteFunc(s.files(), func(path string) bool { return !isOfLogCopy(path) })
}

func isOfLogCopy(path string) bool { return strings.Contains(path, "/agreed-log/") }

func (s *Server) files() (files []string) {
	_ = filepath.WalkDir(s.Folder(), func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() && !strings.HasPrefix(file.Name(), ".") {
			files = append(files, path)
		}
		return nil // a folder may be gone since it was listed
	})
	return files
}
