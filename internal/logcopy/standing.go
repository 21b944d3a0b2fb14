package logcopy

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/meridian-network/belay/internal/raftlog"
)

// Judge says what logs mean.
type Judge struct {
	// Holds reports whether one log has every act and notice of another.
	Holds func(log, other *raftlog.Copy) bool
	// Reflects is Holds for a copy that cannot be applied to its end, by its last [Owner.Summary].
	Reflects func(log *raftlog.Copy, summary []byte) bool
	// Confirmed reports whether a log waits for no confirmation. Only a confirmation gives a copy up for good.
	Confirmed func(*raftlog.Copy) bool
}

// Standing returns the copies that can be read, and that no confirmation has given up. Some may have been read already.
func (s *Store) Standing(ctx context.Context, key [32]byte, read []Found) ([]Found, error) {
	f := s.folderOf(key)
	l, err := f.list(ctx)
	if err != nil {
		return nil, err
	}
	found, _, err := f.standing(ctx, l, read)
	return found, err
}

// standing begins with the newest restore, and so reads few of the copies that were given up. It also returns their ends.
func (f *folder) standing(ctx context.Context, l listing, read []Found) (found []Found, givenUp []string, err error) {
	newestFirst := func(a, b series) int { return cmp.Compare(b[0].restore, a[0].restore) }
	for _, s := range slices.SortedFunc(slices.Values(l.series), newestFirst) {
		var one Found
		if slices.Contains(givenUp, s.end()) {
			continue
		} else if k := slices.IndexFunc(read, func(c Found) bool { return c.end() == s.end() }); k >= 0 {
			one = read[k]
		} else if one, err = f.assemble(ctx, s); isUnreadable(err) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		found = append(found, one)
		ends, err := f.replacedBy(ctx, l, one.Restore)
		if err != nil {
			return nil, nil, err
		} else if len(ends) > 0 && f.store.judge.Confirmed(one.Copy) {
			givenUp = append(givenUp, ends...)
		}
	}
	return slices.DeleteFunc(found, func(c Found) bool { return slices.Contains(givenUp, c.end()) }), givenUp, nil
}

func isUnreadable(err error) bool {
	_, is := errors.AsType[*UnreadableError](err)
	return is
}

func (c Found) end() string {
	return series{{restore: c.Restore, history: c.History.Name, last: c.Index + c.Lacks}}.end()
}

func (s series) name() string { return strconv.FormatUint(s[0].history, 16) }

func (l listing) without(restore uint64) listing {
	l.series = slices.DeleteFunc(slices.Clone(l.series), func(s series) bool { return s[0].restore == restore })
	return l
}

// Beyond names a copy which shows that a cluster has gone on from the end of a log, or is empty.
// restore is the log's notice base. After an ordinary stop it takes one listing, and reads nothing.
func (s *Store) Beyond(ctx context.Context, key [32]byte, restore uint64, log *raftlog.Copy) (string, error) {
	f := s.folderOf(key)
	l, err := f.list(ctx)
	if err != nil {
		return "", err
	}
	var own, heir series
	for _, s := range l.series {
		switch {
		case s[0].history == log.History.Name && s[0].last > log.Index:
			return s.name(), nil
		case s[0].history == log.History.Name:
			own = s
		case slices.Contains(log.History.Earlier, s[0].history):
		case s[0].restore != restore:
			heir = s
		default:
			if newest, err := f.firstSound(ctx, s, nil); err != nil {
				return "", err
			} else if newest.follows(log) {
				return s.name(), nil
			}
		}
	}
	if own == nil || heir == nil {
		return "", nil
	}
	return f.heirOf(ctx, l, own)
}

// follows reports whether a part, which may be nil, is of a later history than a log.
func (s *stored) follows(log *raftlog.Copy) bool {
	return s != nil && s.Copy.History.Follows(log.History)
}

// heirOf names a copy that stands, if a confirmation has given up a series at its present end.
func (f *folder) heirOf(ctx context.Context, l listing, s series) (string, error) {
	if current, err := f.currentRestores(ctx, l); err != nil || slices.Contains(current, s[0].restore) {
		return "", err
	}
	found, givenUp, err := f.standing(ctx, l.without(s[0].restore), nil)
	if len(found) == 0 || !slices.Contains(givenUp, s.end()) {
		return "", err
	}
	return found[0].Name(), nil
}
