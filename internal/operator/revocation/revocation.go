// Package revocation carries the removal of an admin credential to a validator whose own files were missed.
//
// Each voter has its own list of credentials. One that its peers merely lack may be new, so it works.
// One that most voters once listed, and no longer do, is revoked. So is a reader's that some voter once listed, and none does now.
package revocation

import (
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
)

// Entry is a credential that a voter lists, or once did.
type Entry struct {
	api.Admin
	Dropped bool `json:"dropped,omitzero"`
}

// Ledger has each voter's entries, this one's included. It outlasts a restart.
type Ledger struct {
	note notes.File
	// saved belongs to the caller of Save.
	saved stored

	mu      sync.Mutex
	entries map[string][]Entry
	asOf    map[string]time.Time
}

type stored struct {
	Voters map[string][]Entry `json:"voters"`
}

// Open returns the ledger that is kept in a note.
func Open(note notes.File) *Ledger {
	l := &Ledger{note: note, saved: notes.Recall[stored](note), entries: map[string][]Entry{}, asOf: map[string]time.Time{}}
	maps.Copy(l.entries, l.saved.Voters)
	return l
}

// Save writes the ledger if it has changed.
func (l *Ledger) Save() error {
	l.mu.Lock()
	next := stored{maps.Clone(l.entries)}
	l.mu.Unlock()
	if reflect.DeepEqual(next, l.saved) {
		return nil
	}
	if err := l.note.Replace(next); err != nil {
		return err
	}
	l.saved = next
	return nil
}

// Hear takes a voter's entries as of some time. Whatever it had before and leaves out is dropped, as it may have lost its memory.
func (l *Ledger) Hear(voter string, entries []Entry, asOf time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, old := range l.entries[voter] {
		if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Admin == old.Admin }) {
			entries = append(entries, Entry{old.Admin, true})
		}
	}
	l.entries[voter], l.asOf[voter] = entries, asOf
}

// Of returns a voter's entries.
func (l *Ledger) Of(voter string) []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries[voter]
}

// Standing says which voters list a credential, and which lack it. One that was never heard does neither.
type Standing struct {
	api.Admin
	ListedBy, LackedBy []string
	// InDoubt is set if most voters may have dropped it, with those that were not heard lately.
	Revoked, InDoubt bool
	Drops            int
}

// lately is as long as a revocation may take.
const lately = 2 * time.Second

// StandingOf goes by the present voters.
func (l *Ledger) StandingOf(admin api.Admin, voters []string) Standing {
	l.mu.Lock()
	defer l.mu.Unlock()
	s, unheard := Standing{Admin: admin}, 0
	for _, voter := range voters {
		entries, heard := l.entries[voter]
		if slices.Contains(entries, Entry{Admin: admin}) {
			s.ListedBy = append(s.ListedBy, voter)
		} else if heard {
			s.LackedBy = append(s.LackedBy, voter)
		}
		if slices.Contains(entries, Entry{admin, true}) {
			s.Drops++
		} else if time.Since(l.asOf[voter]) > lately {
			unheard++
		}
	}
	s.Revoked = s.Drops > len(voters)/2 || (len(s.ListedBy) == 0 && l.anyHasDropped(admin))
	s.InDoubt = !s.Revoked && s.Drops+unheard > len(voters)/2
	return s
}

// anyHasDropped goes by former voters too.
func (l *Ledger) anyHasDropped(admin api.Admin) bool {
	for _, entries := range l.entries {
		if slices.Contains(entries, Entry{admin, true}) {
			return true
		}
	}
	return false
}

// Differences lists the credentials that some of the present voters list, and others lack.
func (l *Ledger) Differences(voters []string) (all []Standing) {
	for _, voter := range voters {
		for _, entry := range l.Of(voter) {
			if s := l.StandingOf(entry.Admin, voters); slices.Index(s.ListedBy, voter) == 0 && len(s.LackedBy) > 0 {
				all = append(all, s)
			}
		}
	}
	return all
}
