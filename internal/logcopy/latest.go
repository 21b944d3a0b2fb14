package logcopy

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
)

// Found is a log that the store holds.
type Found struct {
	*raftlog.Copy
	Written time.Time
	// Lacks counts the later entries that are in the store, but beyond an object that is missing or damaged.
	Lacks uint64
	// Restore is the notice base of the cluster that wrote it.
	Restore uint64
	// Unsigned says that it goes so far only by parts that [Store.Signer] has not signed.
	Unsigned bool
}

// Name is what an operator calls the copy.
func (c Found) Name() string { return strconv.FormatUint(c.History.Name, 16) }

// String helps an operator to tell copies apart.
func (c Found) String() string {
	var voters []string
	for _, v := range c.Voters {
		voters = append(voters, v.Peer)
	}
	written := c.Written.UTC().Format(time.RFC3339)
	return fmt.Sprintf("%s, written until %s by %s", c.Name(), written, strings.Join(voters, ", "))
}

// Named returns the copy that has a name.
func (s *Store) Named(ctx context.Context, key [32]byte, name string) (Found, error) {
	f := s.folderOf(key)
	l, err := f.list(ctx)
	if err != nil {
		return Found{}, err
	}
	k := slices.IndexFunc(l.series, func(s series) bool { return s.name() == name })
	if k < 0 {
		return Found{}, fmt.Errorf("there is no copy named %q", name)
	}
	return f.assemble(ctx, l.series[k])
}

// UnreadableError says that a copy which may be the latest has no whole log that is sound.
type UnreadableError struct {
	history uint64
	// Others are the latest of the copies that can be read.
	Others []Found
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("the copy %x cannot be read, as its whole log is missing or damaged", e.history)
}

// Latest returns the copies that nothing has replaced. There are several only if clusters have run side by side,
// or if a restore that did not take the latest has yet to be confirmed.
func (s *Store) Latest(ctx context.Context, key [32]byte) ([]Found, error) {
	f := s.folderOf(key)
	l, err := f.list(ctx)
	if err != nil {
		return nil, err
	}
	current, err := f.currentRestores(ctx, l)
	if err != nil {
		return nil, err
	}
	// Two restores may each have replaced the other. Then every copy is in question.
	isReplaced := func(s series) bool { return len(current) > 0 && !slices.Contains(current, s[0].restore) }
	found, unreadable, err := f.latestOf(ctx, slices.DeleteFunc(slices.Clone(l.series), isReplaced))
	if err != nil || len(unreadable) == 0 {
		return found, err
	}
	others, _, err := f.latestOf(ctx, l.series)
	return nil, cmp.Or[error](err, &UnreadableError{unreadable[0].History.Name, others})
}

// latestOf reads some series, and leaves out each that another of its restore has gone on from.
// Those that are unreadable have only their names.
func (f *folder) latestOf(ctx context.Context, all []series) (found, unreadable []Found, _ error) {
	for _, s := range all {
		one, err := f.assemble(ctx, s)
		if isUnreadable(err) {
			one = Found{Copy: new(raftlog.Copy), Restore: s[0].restore}
			one.History.Name = s[0].history
			unreadable = append(unreadable, one)
		} else if err != nil {
			return nil, nil, err
		} else {
			found = append(found, one)
		}
	}
	isFollowed := func(earlier Found) bool {
		follows := func(c Found) bool { return c.Restore == earlier.Restore && c.History.Follows(earlier.History) }
		return slices.ContainsFunc(found, follows)
	}
	return slices.DeleteFunc(slices.Clone(found), isFollowed), slices.DeleteFunc(unreadable, isFollowed), nil
}

// HasPassed reports whether the copy of a restore, by its notice base, has reached the end of a log,
// or gone on from it.
func (s *Store) HasPassed(ctx context.Context, key [32]byte, restore uint64, log *raftlog.Copy) (bool, error) {
	l, err := s.folderOf(key).list(ctx)
	return slices.ContainsFunc(l.series, func(s series) bool {
		if s[0].history == log.History.Name {
			return s[0].last >= log.Index
		}
		return s[0].restore == restore && !slices.Contains(log.History.Earlier, s[0].history)
	}), err
}

// currentRestores returns those that no other has replaced, or that have written more since.
func (f *folder) currentRestores(ctx context.Context, l listing) (current []uint64, _ error) {
	var replaced []string
	for _, s := range l.series {
		ends, err := f.replacedBy(ctx, l, s[0].restore)
		if err != nil {
			return nil, err
		}
		replaced = append(replaced, ends...)
	}
	for _, s := range l.series {
		if !slices.Contains(replaced, s.end()) {
			current = append(current, s[0].restore)
		}
	}
	return current, nil
}

// replacedBy returns where the other copies ended when a restore took over.
func (f *folder) replacedBy(ctx context.Context, l listing, restore uint64) (ends []string, _ error) {
	if name := replacesName(restore); slices.Contains(l.names, name) {
		if err := f.read(ctx, name, &ends); err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
	}
	return ends, nil
}

// assemble goes by the signed parts of a series, unless the others reach further.
func (f *folder) assemble(ctx context.Context, s series) (Found, error) {
	signed, err := f.assembleSigned(ctx, s, f.store.Signer)
	if fallsShort := isUnreadable(err) || (err == nil && signed.Lacks > 0); !fallsShort || f.store.Signer == nil {
		return signed, err
	}
	all, err := f.assembleSigned(ctx, s, nil)
	if all.Unsigned = true; err == nil && signed.Copy != nil && signed.Index >= all.Index {
		return signed, nil
	}
	return all, err
}

// assembleSigned reads the latest sound whole log of a series, and adds tails while one fits. With no signer, any part will do.
func (f *folder) assembleSigned(ctx context.Context, s series, signer ed25519.PublicKey) (Found, error) {
	whole, err := f.firstSound(ctx, s.wholes(), signer)
	if err != nil {
		return Found{}, err
	} else if whole == nil {
		return Found{}, &UnreadableError{history: s[0].history}
	}
	for {
		end := whole.Copy.Index
		unfit := func(p part) bool { return p.isWhole() || p.after > end || p.last <= end }
		tail, err := f.firstSound(ctx, slices.DeleteFunc(slices.Clone(s), unfit), signer)
		if tail == nil {
			written := time.Unix(int64(whole.UnixSeconds), 0)
			return Found{Copy: whole.Copy, Written: written, Lacks: s[0].last - end, Restore: s[0].restore}, err
		}
		whole.Copy.Extend(tail.Copy)
		whole.UnixSeconds = tail.UnixSeconds
	}
}

// firstSound returns the first of some parts that is not damaged, and has the signature if one is wanted, or nil.
func (f *folder) firstSound(ctx context.Context, parts []part, signer ed25519.PublicKey) (*stored, error) {
	for _, p := range parts {
		var found stored
		if err := f.read(ctx, p.String(), &found); err == nil && (signer == nil || found.isSignedBy(signer)) {
			return &found, nil
		} else if err != nil && !errors.Is(err, errDamaged) {
			return nil, err
		}
	}
	return nil, nil
}
