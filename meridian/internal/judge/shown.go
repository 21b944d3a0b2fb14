package judge

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// shown is the furthest that any validator had been seen to get, over time. No
// later answer may go back on it, except as notices say.
type shown struct {
	// heads is indexed by chain, and by level or postedHead.
	heads [][api.Finalized + 1]steps[mark]
	// latest is the highest notice number.
	latest steps[uint64]
	// statuses has, for each validator, when each of its statuses was asked for and received.
	statuses map[string][]window
}

// postedHead is where the heads that are shown have the highest posted block. Posting is not a level.
const postedHead api.Level = 0

// A mark is a head, as of a notice.
type mark struct {
	notice uint64
	head   *block
}

func (m mark) beyond(o mark) bool {
	return o.head == nil || m.notice > o.notice || m.notice == o.notice && m.head.number > o.head.number
}

func (t *trial) newShown() *shown {
	return &shown{heads: make([][api.Finalized + 1]steps[mark], len(t.chains)), statuses: map[string][]window{}}
}

func (t *trial) gatherShown(dirs []string) (*shown, error) {
	files, err := history.Find(history.Polls, dirs...)
	if err != nil {
		return nil, err
	}
	parts, err := inParallel(files, t.readShown)
	if err != nil {
		return nil, err
	}
	all := t.newShown()
	for n := range t.notices.all() {
		all.latest = append(all.latest, step[uint64]{n.received, uint64(n.Number)})
	}
	for _, part := range parts {
		all.latest = append(all.latest, part.latest...)
		for c := range part.heads {
			for level, marks := range part.heads[c] {
				all.heads[c][level] = append(all.heads[c][level], marks...)
			}
		}
		for node, statuses := range part.statuses {
			all.statuses[node] = append(all.statuses[node], statuses...)
		}
	}
	all.latest = advances(all.latest, func(a, b uint64) bool { return a > b })
	for c := range all.heads {
		for level, marks := range all.heads[c] {
			all.heads[c][level] = advances(marks, mark.beyond)
		}
	}
	return all, nil
}

// advances sorts steps by time, and keeps those that go beyond all before them.
func advances[T comparable](all steps[T], beyond func(a, b T) bool) (kept steps[T]) {
	slices.SortStableFunc(all, func(a, b step[T]) int { return cmp.Compare(a.at, b.at) })
	var best T
	for _, s := range all {
		if beyond(s.value, best) {
			best, kept = s.value, append(kept, s)
		}
	}
	return kept
}

func (t *trial) readShown(file history.File) (*shown, error) {
	s := t.newShown()
	for record, err := range file.Records() {
		if err != nil {
			return nil, err
		}
		if r, ok := record.(*history.Status); ok {
			t.noteShown(s, r)
		}
	}
	return s, nil
}

func (t *trial) noteShown(s *shown, r *history.Status) {
	number := uint64(r.Status.Notice)
	if n := len(s.latest); n == 0 || number > s.latest[n-1].value {
		s.latest.set(r.Received, number)
	}
	for _, status := range r.Status.Chains {
		c := t.byID[status.ChainID]
		if c == nil {
			continue
		}
		note := func(level api.Level, head *api.Block) {
			marks, m := &s.heads[c.index][level], mark{number, c.find(head)}
			if n := len(*marks); m.head != nil && (n == 0 || m.beyond((*marks)[n-1].value)) {
				marks.set(r.Received, m)
			}
		}
		note(postedHead, status.Posted)
		for _, level := range api.Levels {
			note(level, status.Heads.At(level))
		}
	}
	node := t.validator(r.Validator)
	s.statuses[node] = append(s.statuses[node], window{r.Sent, r.Received})
}

// back returns when a validator first gave a status that was asked for after a moment.
func (s *shown) back(node string, after moment) moment {
	at := never
	for _, status := range s.statuses[node] {
		if status.from > after {
			at = min(at, status.to)
		}
	}
	return at
}

// first returns when anyone first saw a notice, or a sign that it had been issued.
func (s *shown) first(n *notice) moment {
	i := slices.IndexFunc(s.latest, func(seen step[uint64]) bool { return seen.value >= uint64(n.Number) })
	if i < 0 {
		return n.received
	}
	return s.latest[i].at
}

// floor returns the block that an answer sent at that moment, which knows of the
// notices up to number, must still show at the level; and when it was shown.
func (t *trial) floor(c *chain, level api.Level, sent moment, number uint64) (*block, moment) {
	seen := t.shown.heads[c.index][level].before(sent)
	if seen.value.head == nil {
		return nil, 0
	}
	return t.notices.lowered(seen.value.head, level, seen.value.notice, number), seen.at
}
