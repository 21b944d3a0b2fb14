package safety

import "fmt"

// A validator that is cut off goes on reading the nodes that it knows, and its records arrive once it is back. The
// operator may have removed one of those nodes meanwhile. So a record that rests on the nodes' word says by which
// settings they were read, and the core refuses it if there are later ones.

// ReadUnder is one more than the count of [State.Settings] by which a record's nodes were read.
// It is zero before [Rules4].
type ReadUnder uint64

// Hearsay is a record that rests on the word of some nodes.
type Hearsay interface {
	// MarkRead says by which settings they were read.
	MarkRead(ReadUnder)
	readUnder() ReadUnder
}

// MarkRead is that of [Hearsay].
func (u *ReadUnder) MarkRead(under ReadUnder) { *u = under }

func (u *ReadUnder) readUnder() ReadUnder { return *u }

// NodesInForce returns the mark for what is read from the nodes of the present settings.
func (s *State) NodesInForce() ReadUnder {
	if s.Rules() < Rules4 {
		return 0
	}
	_, changes := s.Settings()
	return ReadUnder(changes + 1)
}

// applyIfInForce applies a record, unless its nodes may no longer be in force.
func (t *step) applyIfInForce(record Record) error {
	if r, ok := record.(Hearsay); ok && r.readUnder() != 0 && r.readUnder() < t.NodesInForce() {
		return fmt.Errorf("%w: the settings have changed since its nodes were read", ErrStale)
	}
	return record.apply(t)
}
