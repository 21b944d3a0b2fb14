// Package proctest starts the processes of a test, and keeps what they print.
package proctest

import (
	"bytes"
	"io"
	"os/exec"
	"sync"
	"syscall"
	"testing"
)

// Transcript is what processes have printed. It can be read while they run.
type Transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

// Write implements io.Writer.
func (s *Transcript) Write(text []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(text)
}

// String returns all that has been printed so far.
func (s *Transcript) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.String()
}

// Start starts cmd, with both its outputs going to said. It dies if the test binary does.
func Start(t testing.TB, cmd *exec.Cmd, said io.Writer) {
	t.Helper()
	cmd.Stdout, cmd.Stderr = said, said
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
}
