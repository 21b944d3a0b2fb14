package safety

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/meridian-network/belay/internal/base/format"
)

// Rules numbers the ways in which releases have applied records. A restart replays the log, and must give the
// notices that were given before. So the log says which rules hold from which record on, and each change in how an
// existing record is applied is guarded:
//
//	if t.rules >= Rules2 {
//
// A release that adds a kind of record, or a field, takes a new number too. See docs/internals/formats.md.
type Rules uint64

const (
	// Rules1 are those of release de916af3, whose logs and checkpoints name none.
	Rules1 Rules = 1
	// Rules2 are those of release 659892ff.
	Rules2 Rules = 2
	// Rules3 are those of release 12f1ce31.
	Rules3 Rules = 3
	// Rules4 are those of the release after it.
	Rules4 Rules = 4

	// CommonRules are supported by every validator that can be this one's peer. So a cluster takes them without
	// asking its members, whenever all its voters start.
	CommonRules = Rules2
)

// LatestRules are the latest that this build supports. A cluster that it founds or restores begins with them.
// Only a test changes them, to play a later release.
var LatestRules = Rules4

// Activate raises the rules by which the records after it are applied.
type Activate struct{ Rules Rules }

// Rules returns the rules by which the next record is applied. A cluster's log names them in its first record, which
// is a [Restarted]. A state that has had no such record goes by the latest.
func (s *State) Rules() Rules { return cmp.Or(s.rules, LatestRules) }

func (a *Activate) apply(t *step) error {
	if a.Rules <= t.rules {
		return ErrNoNews
	}
	t.raiseRules(a.Rules)
	return t.rules.check()
}

// check fails if this build does not support the rules.
func (r Rules) check() error {
	if r > LatestRules {
		return fmt.Errorf("%w: it goes by rules %d, and this build supports up to %d", format.ErrLater, r, LatestRules)
	}
	return nil
}

// WithLatestRules returns the state from which a restore goes on, at a Unix time.
func (s *State) WithLatestRules(now uint64) *State {
	next := s.clone()
	if next.rules = max(s.rules, LatestRules); s.Rules() < Rules3 {
		next.rules2Until = now
	}
	return next
}

// MayHaveHadRules2 reports whether a log that a restore has lost may have judged a block, with some timestamp, by the
// rules before [Rules3]. What those finalized must be finalized again.
func (s *State) MayHaveHadRules2(time uint64) bool { return time <= s.rules2Until && s.rules2Until > 0 }

// CheckFormat fails if a later release has written a log's checkpoint, or any of its records. It applies none of them.
func CheckFormat(checkpoint []byte, records [][]byte) error {
	if _, err := Restore(checkpoint); errors.Is(err, format.ErrLater) {
		return err
	}
	for _, data := range records {
		record, err := Decode(data)
		if err = cmp.Or(err, rulesIn(record).check()); err != nil {
			return err
		}
	}
	return nil
}

// rulesIn returns the rules that a record activates, or zero.
func rulesIn(record Record) Rules {
	switch r := record.(type) {
	case *Dated:
		return rulesIn(r.Record)
	case *Activate:
		return r.Rules
	case *Restarted:
		return r.Rules
	}
	return 0
}
