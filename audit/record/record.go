package record

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"os"
	"sync"
	"time"
)

// Fault is a time during which something was certainly broken: it begins
// after the harm is done, and ends before it is mended.
type Fault struct {
	Begin, End Time
	CutOff     []string // validators that could reach no quorum
	Deaf       []string // validators that could not hear Chain
	Chain      ChainID
	Outage     bool // no quorum, or none that could follow Chain
}

// Sealing is what a simulated sequencer published from one block time after a halt's acknowledgement.
type Sealing struct {
	Chain, Blocks, Consumed int
	ConsumedBefore          int // shortly before the halt
}

// Record is all that an audit saw.
type Record struct {
	Partial    bool // only chosen scenes were played, so some promises may go unexamined
	Validators []string
	Moments    []Moment
	Faults     []Fault
	Calms      []Time   // from each, nothing was broken until the validators agreed or 20 s passed
	Exits      []string // validators that ended by themselves
	Garbled    []string // answers that did not have the documented shape
	End        Time

	Checks    []Check
	Statuses  []Status
	Pages     []Page
	Reports   []BlockReport
	Exposures []Exposure
	Heads     []Head
	Gates     []Gate
	Failsafes []Failsafe
	Orders    []Order
	Exchanges []Exchange
	Sealings  []Sealing
}

// Recorder lets many goroutines write one Record.
type Recorder struct {
	start  time.Time
	mu     sync.Mutex
	record Record
}

// Start starts the clock.
func Start() *Recorder { return &Recorder{start: time.Now()} }

// Now reads the clock.
func (r *Recorder) Now() Time { return time.Since(r.start) }

// Write runs f with the record to itself.
func (r *Recorder) Write(f func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.record)
}

// Finish gives what has been written so far.
func (r *Recorder) Finish() *Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	done := r.record
	done.End = r.Now()
	return &done
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // It fails only for a bad level.
	return errors.Join(gob.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, gob.NewDecoder(packed).Decode(r)
}
