package fault

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"
)

// A Clock is the wall clock of a program that scripts/build-with-wrong-clock.sh built. Linux has one wall clock for
// all its processes. So such a program maps a file, and adds the seconds that it finds there to each time that it reads.
type Clock struct {
	path string

	mu    sync.Mutex
	ahead time.Duration
}

// NewClock returns a clock that is right, and keeps it in a file.
func NewClock(path string) (*Clock, error) {
	return &Clock{path: path}, os.WriteFile(path, make([]byte, 8), 0o644)
}

// Env is what the program needs in its environment.
func (c *Clock) Env() string { return "MERIDIAN_CLOCK=" + c.path }

// Step makes the clock jump, and returns how far ahead it then is.
func (c *Clock) Step(by time.Duration) (ahead time.Duration, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ahead += by
	file, err := os.OpenFile(c.path, os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	_, err = file.Write(binary.NativeEndian.AppendUint64(nil, uint64(c.ahead/time.Second)))
	return c.ahead, errors.Join(err, file.Close())
}
