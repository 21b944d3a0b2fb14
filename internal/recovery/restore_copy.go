package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// NoCopy, as [Restoration.Copy], has the archive's copies of the log ignored.
const NoCopy = "none"

const orNoCopy = "--copy " + NoCopy + " goes on without a copy, and loses what only the archive has"

var errNoCopies = errors.New("it has no copy of this cluster's log; check that `archive` is as the voters had it")

// fromLatestCopy returns a configuration by which the restoration goes on from the latest copy of the log.
//
// Only the operator can know that no archive was set up after a backup. A voter's own log says whether there is one.
func (r *Restoration) fromLatestCopy() raftlog.Config {
	cfg := LogConfig(r.Config)
	cfg.IsDrill, cfg.Logger = r.Drill, r.Logger
	cfg.Latest = func(ctx context.Context, own *raftlog.Copy) (*raftlog.Copy, error) {
		if r.Copy == NoCopy {
			return own, nil
		}
		state, err := stateOf(own.Contents())
		if err != nil {
			return nil, err
		}
		if r.Config.Archive == nil {
			return own, r.mayDoWithoutArchive(own.IsArchived || state.Archived())
		}
		latest, err := r.latestCopy(ctx, own, state)
		if err != nil {
			return nil, fmt.Errorf("looking in the archive for a later copy of the log: %w\n%s", err, orNoCopy)
		}
		return latest, nil
	}
	return cfg
}

// mayDoWithoutArchive is for a configuration that has none.
func (r *Restoration) mayDoWithoutArchive(wasArchived bool) error {
	switch {
	case r.Copy != "":
		return errors.New("--copy names a copy in the archive, and the configuration has no archive")
	case r.Drill, r.recovers && !wasArchived:
		return nil
	case wasArchived:
		return fmt.Errorf("the saved cluster copied its log to an archive, and this configuration has none; "+
			"give it the `archive` that the voters had\n%s", orNoCopy)
	}
	return errors.New("this configuration has no archive. If the cluster has had one since this backup, " +
		"that holds a later log: give the configuration that `archive`. If it has not, add --copy " + NoCopy)
}

// latestCopy chooses between the archive's copies, and a backup or a voter's own log.
func (r *Restoration) latestCopy(ctx context.Context, own *raftlog.Copy, state *safety.State) (*raftlog.Copy, error) {
	store, err := logcopy.Open(r.Config.Archive, r.Config.Cluster, judge)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	secret, err := ReadTakeoverSecret(r.Config)
	if err != nil {
		return nil, err
	}
	// An earlier release signed nothing, but its backups let a copy be forged just the same.
	if key := cmp.Or(state.HeededKey(), safety.PublicKeyOf(secret.Key)); key != (safety.PublicKey{}) {
		store.Signer = key[:]
	}
	r.Logger.Info("looking in the archive for a later copy of the log")
	if err := store.Reach(ctx); err != nil {
		return nil, err
	}
	if r.Copy != "" {
		named, err := store.Named(ctx, state.Network().Key, r.Copy)
		if err != nil {
			return nil, err
		}
		// The name only says which cluster is the real one.
		order, _ := own.Compare(named.Copy)
		if order > 0 && named.Restore == state.NoticeBase() && judge.Holds(own, named.Copy) {
			return own, nil
		}
		return r.take(named), nil
	}
	return r.choose(ctx, store, own, state)
}

// choose fails unless one copy is known to be the latest. state is that of own.
func (r *Restoration) choose(
	ctx context.Context, store *logcopy.Store, own *raftlog.Copy, state *safety.State,
) (*raftlog.Copy, error) {
	all, err := store.Latest(ctx, state.Network().Key)
	if unreadable, is := errors.AsType[*logcopy.UnreadableError](err); is && len(unreadable.Others) > 0 {
		return nil, fmt.Errorf("%w; to give up what it held, name another:%s", err, offer(state, unreadable.Others))
	} else if err != nil {
		return nil, err
	}
	// A drill has a prefix of its own, and a voter of de916af3 has copied no log.
	if len(all) == 0 && !r.Drill && (!r.recovers || state.Rules() > safety.Rules1) {
		return nil, errNoCopies
	}
	if k := slices.IndexFunc(all, func(c logcopy.Found) bool { return mayBeForged(c, own) }); k >= 0 {
		return nil, fmt.Errorf("the copy %s is not all signed with the takeover secret of the backup or disk. "+
			"An earlier release wrote it, a voter has lacked that secret, or it has been replaced. "+
			"Or else somebody with a backup has forged the copy. "+
			"To trust one, name it:%s", all[k].Name(), offer(state, all))
	}
	if k := slices.IndexFunc(all, func(c logcopy.Found) bool { return losesEntries(c, own) }); k >= 0 {
		return nil, fmt.Errorf("the last %d entries of the copy %s are lost, as an object is missing or damaged; "+
			"to give them up, name the copy to go on from:%s", all[k].Lacks, all[k].Name(), offer(state, all))
	}
	latest, err := latestAmong(ctx, store, all, own, state)
	if err != nil {
		return nil, err
	}
	standing, err := store.Standing(ctx, state.Network().Key, all)
	if err != nil {
		return nil, err
	}
	if err := holdsAll(latest.Copy, own, state, standing); err != nil || latest.Copy == own {
		return own, err
	}
	r.sole = len(all) == 1
	return r.take(latest), nil
}

// mayBeForged reports whether a copy may be later than own, and lacks a signature.
func mayBeForged(c logcopy.Found, own *raftlog.Copy) bool {
	order, ordered := own.Compare(c.Copy)
	return c.Unsigned && (!ordered || order < 0)
}

// losesEntries reports whether a copy has entries that cannot be read, and that own does not have either.
func losesEntries(c logcopy.Found, own *raftlog.Copy) bool {
	order, ordered := own.Compare(&raftlog.Copy{History: c.History, Index: c.Index + c.Lacks})
	return c.Lacks > 0 && (!ordered || order < 0)
}

// latestAmong orders some copies and own by their histories.
func latestAmong(
	ctx context.Context, store *logcopy.Store, all []logcopy.Found, own *raftlog.Copy, state *safety.State,
) (latest logcopy.Found, err error) {
	rivals := slices.DeleteFunc(slices.Clone(all), func(c logcopy.Found) bool { return len(all) > 1 && wasTakenOver(c) })
	if len(all) == 0 {
		return logcopy.Found{Copy: own}, nil
	} else if len(rivals) != 1 {
		return latest, errRivalCopies(state, all)
	}
	stored := rivals[0]
	order, ordered := own.Compare(stored.Copy)
	if order > 0 || stored.Unsigned { // An unsigned one is no later: see [mayBeForged].
		return logcopy.Found{Copy: own}, nil
	}
	// Another restore has replaced only what the archive held. If own has more, the two may have run side by side.
	if ordered && stored.Restore != state.NoticeBase() {
		if ordered, err = store.HasPassed(ctx, state.Network().Key, state.NoticeBase(), own); err != nil {
			return latest, err
		}
	}
	if !ordered {
		return latest, errRivalCopies(state, rivals)
	}
	return stored, nil
}

// holdsAll fails if the latest log lacks an act or a notice of own, or of a copy that still stands.
func holdsAll(latest, own *raftlog.Copy, ownState *safety.State, standing []logcopy.Found) error {
	state, err := stateOf(latest.Contents())
	if err != nil {
		return err
	}
	// A cluster that has read the takeover of a confirmed restore was given up, even if it wrote last.
	isHeir := state.Confirmation() == nil && !state.Drill() && !state.TakenOver()
	standing = slices.DeleteFunc(standing, func(c logcopy.Found) bool {
		return isHeir && c.Restore < state.NoticeBase() && wasTakenOver(c)
	})
	for _, other := range append(named(standing), raftlog.Saved{Name: "the backup or disk", Copy: own}) {
		if other.Copy == latest {
			continue
		}
		if lost, err := lacksOf(state, other.Copy); err != nil {
			return err
		} else if len(lost) > 0 {
			return fmt.Errorf("%s holds what the latest log lacks: %v. So name the copy to go on from:%s",
				other.Name, lost, offer(ownState, standing))
		}
	}
	return nil
}

func (r *Restoration) take(c logcopy.Found) *raftlog.Copy {
	r.Logger.Info("taking the archive's copy of the log", "copy", c.String(), "last_entry", c.Index)
	if c.Lacks > 0 {
		r.Logger.Warn("that copy's last entries are lost, as an object is missing or damaged", "entries", c.Lacks)
	}
	return c.Copy
}

func wasTakenOver(c logcopy.Found) bool {
	state, err := stateOf(c.Contents())
	return err == nil && state.TakenOver()
}

func errRivalCopies(state *safety.State, rivals []logcopy.Found) error {
	return fmt.Errorf("clusters have run side by side, as in a drill, or a restore that was given --copy "+
		"was never confirmed, so name the copy to go on from:%s", offer(state, rivals))
}

// offer lists some copies for the operator, with what each would add to the state of the backup or disk.
func offer(own *safety.State, copies []logcopy.Found) string {
	var list strings.Builder
	for _, c := range copies {
		fmt.Fprintf(&list, "\n  --copy %v", c)
		state, err := stateOf(c.Contents())
		if err != nil {
			continue
		}
		if state.Confirmation() != nil {
			list.WriteString(" (restored, and never confirmed)")
		}
		if more := lacks(own, state); len(more) > 0 {
			fmt.Fprintf(&list, "\n    Beyond the backup or disk it has %v", more)
		}
	}
	return list.String()
}
