package e2e

import (
	"os"
	"sync"
	"testing"

	"github.com/meridian-network/belay/meridian/meridiantest"
)

// programsDir is where the programs are built, once, for all the tests.
var programsDir string

var buildPrograms = sync.OnceValue(func() error { return meridiantest.BuildInto(programsDir) })

func TestMain(m *testing.M) {
	programsDir = sure(os.MkdirTemp("", "belay-e2e"))
	defer os.RemoveAll(programsDir)
	m.Run()
}

func builtPrograms(t *testing.T) (dir string) {
	t.Helper()
	must(t, buildPrograms())
	return programsDir
}
