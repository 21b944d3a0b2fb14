// Package revocation carries the removal of an admin credential to a voter whose own files were missed.
//
// Each voter has its own list of credentials. One that its peers merely lack may be new, so it works.
// One that most voters once accepted, and no longer do, is revoked.
package revocation

import (
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/notes"
)

// Word is what one voter says of its own files.
type Word struct {
	Listed []api.Admin `json:"listed"`
	// Dropped were listed at some time, and are not now.
	Dropped []api.Admin `json:"dropped"`
}

// Ledger has each voter's last word, this one's included. It outlasts a restart.
type Ledger struct {
	self string
	note notes.File
	// saved belongs to the caller of Save.
	saved map[string]Word

	mu    sync.Mutex
	words map[string]Word
}

type stored struct {
	Words map[string]Word `json:"words"`
}

// Open returns the ledger of the validator with some name.
func Open(self string, note notes.File) *Ledger {
	l := &Ledger{self: self, note: note, saved: notes.Recall[stored](note).Words, words: map[string]Word{}}
	maps.Copy(l.words, l.saved)
	return l
}

// Save writes the ledger if it has changed.
func (l *Ledger) Save() error {
	l.mu.Lock()
	words := maps.Clone(l.words)
	l.mu.Unlock()
	if reflect.DeepEqual(words, l.saved) {
		return nil
	}
	if err := l.note.Replace(stored{words}); err != nil {
		return err
	}
	l.saved = words
	return nil
}

// List takes the credentials that this validator's files have now.
func (l *Ledger) List(listed []api.Admin) {
	l.mu.Lock()
	defer l.mu.Unlock()
	ever := slices.Concat(l.words[l.self].Dropped, l.words[l.self].Listed)
	l.words[l.self] = Word{listed, slices.DeleteFunc(ever, func(a api.Admin) bool { return slices.Contains(listed, a) })}
}

// Own returns this validator's word.
func (l *Ledger) Own() Word {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.words[l.self]
}

// Hear takes another voter's word.
func (l *Ledger) Hear(voter string, word Word) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.words[voter] = word
}

// Difference is a credential that some voters list and others lack. A voter that was never heard does neither.
type Difference struct {
	api.Admin
	ListedBy, LackedBy []string
	// Revoked is set if most voters have dropped it.
	Revoked bool
}

// Differences compares the words of the present voters.
func (l *Ledger) Differences(voters []string) (all []Difference) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, voter := range voters {
		for _, admin := range l.words[voter].Listed {
			if d := l.compare(admin, voters); d.ListedBy[0] == voter && len(d.LackedBy) > 0 {
				all = append(all, d)
			}
		}
	}
	return all
}

func (l *Ledger) compare(admin api.Admin, voters []string) Difference {
	d, drops := Difference{Admin: admin}, 0
	for _, voter := range voters {
		word, heard := l.words[voter]
		if slices.Contains(word.Listed, admin) {
			d.ListedBy = append(d.ListedBy, voter)
		} else if heard {
			d.LackedBy = append(d.LackedBy, voter)
		}
		if slices.Contains(word.Dropped, admin) {
			drops++
		}
	}
	d.Revoked = drops > len(voters)/2
	return d
}
