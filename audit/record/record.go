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
	Outage     bool    // there was no quorum
	Unreached  ChainID // no validator had enough healthy nodes of this chain
}

// Nuisance is a time during which something went on that Belay promises to shrug off.
type Nuisance struct {
	Begin, End Time
	Kind       NuisanceKind
	Refused    map[string]int // of a flood's requests, by validator
}

// NuisanceKind says what went on.
type NuisanceKind string

// The kinds of nuisance.
const (
	SpareNodes NuisanceKind = "faulty nodes"    // of each chain, a majority was healthy
	Neighbour  NuisanceKind = "an unruly chain" // on which the first chain does not depend
	Flood      NuisanceKind = "a flood"
)

// Calm is a time from which nothing was broken, until the validators agreed or 20 s passed.
type Calm struct{ From Time }

// Sealing is what a simulated sequencer published from one block time after a halt's acknowledgement.
type Sealing struct {
	Chain, Blocks, Consumed int
	ConsumedBefore          int // shortly before the halt
}

// Record is all that an audit saw.
type Record struct {
	Partial    bool // only chosen scenes were played, so some promises may go unexamined
	Short      bool // the long scenes were left out
	Began      time.Time
	Validators []string
	Moments    []Moment
	Faults     []Fault
	Nuisances  []Nuisance
	Calms      []Calm
	Starts     []Call   // when each validator was started
	Stalls     []Call   // when a validator, or the audit itself, was kept from running
	Starved    []Call   // when the audit itself was, and with it every node and link
	Exits      []string // validators that ended by themselves
	Garbled    []string // answers that did not have the documented shape
	End        Time

	Checks        []Check
	Statuses      []Status
	Pages         []Page
	Reports       []BlockReport
	Exposures     []Exposure
	Heads         []Head
	Gates         []Gate
	Failsafes     []Failsafe
	Orders        []Order
	Announcements []Announcement
	Decrees       []Decree
	Exchanges     []Exchange
	Sealings      []Sealing
	Cursors       []Cursor

	// A restore loses halts and notices, so what follows one is a record of its own. It has every moment, from the first.
	Restored *Record
	From     Time // when this record took over
}

// Recorder lets many goroutines write one Record.
type Recorder struct {
	start  time.Time
	mu     sync.Mutex
	record Record
}

// Start starts the clock.
func Start() *Recorder {
	now := time.Now()
	return &Recorder{start: now, record: Record{Began: now}}
}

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

// StartAgain finishes the record, and begins another that knows only what the chains did.
func (r *Recorder) StartAgain() *Record {
	done := r.Finish()
	r.Write(func(next *Record) {
		*next = Record{Began: done.Began, Validators: done.Validators, Moments: next.Moments, From: done.End}
	})
	return done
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
