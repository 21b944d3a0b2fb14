package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
)

// Voters on old disks start as usual while nothing shows that they have gone back. The store, or a voter that was
// away, may show it later. The cluster then halts every chain, and an operator decides.

// haltPace is the pause before a halt that failed is tried again.
const haltPace = 250 * time.Millisecond

const displacedPace = 10 * time.Second

// haltForLoss begins a halt, once for each name. A halt stops no notice, and a client may hold the number of a lost one.
// So the numbers leap first, as they would have if the loss had been known at the start.
func haltForLoss(ctx context.Context, access *quorum.Access, name, reason string) error {
	halt := &safety.Halt{Key: "lost-" + name, Act: quorum.Act("belay", reason)}
	snapshot, err := access.Read(ctx)
	if err != nil || slices.ContainsFunc(snapshot.Halts(), func(h api.Halt) bool { return h.Key == halt.Key }) {
		return err
	}
	lost := safety.NoticeRun{From: snapshot.NoticeRun().From, Latest: math.MaxUint64}
	if err := access.Propose(ctx, safety.NewRestarted(rand.Uint64(), []safety.NoticeRun{lost})); err != nil {
		return err
	}
	_, err = access.Change(ctx, halt)
	return err
}

// haltOnLoss halts for each copy in the store that proves to hold what the log lacks.
func (c *LogCopy) haltOnLoss(ctx context.Context, access *quorum.Access) {
	for done := 0; c.Writer != nil; {
		lost, err := c.Writer.Lost.Await(ctx, func(names []string) bool { return len(names) > done })
		if err != nil {
			return
		}
		reason := fmt.Sprintf("every voter's log has gone back in time, and the archive's copy %s holds acts or notices "+
			"that it lacks; stop every validator, and run `belay recover`, which lists all of them that it can read", lost[done])
		if haltForLoss(ctx, access, lost[done], reason) == nil {
			done++
		} else if !sleep.For(ctx, haltPace) {
			return
		}
	}
}

// haltIfGivenUp halts a cluster that still runs, once the store shows that a restore has been confirmed in its place.
func (c *LogCopy) haltIfGivenUp(ctx context.Context, access *quorum.Access) {
	if c.Writer == nil {
		return
	}
	const reason = "the archive says that a restore has given this cluster up, so another may be serving; stop these validators"
	for done := (*uint64)(nil); ; {
		isNews := func(restore *uint64) bool { return restore != nil && (done == nil || *done != *restore) }
		restore, err := c.Writer.GivenUp.Await(ctx, isNews)
		if err != nil {
			return
		}
		snapshot, err := access.Read(ctx)
		if err == nil && snapshot.NoticeBase() == *restore { // Otherwise this validator has since joined the heir.
			err = haltForLoss(ctx, access, fmt.Sprint("restore-", *restore), reason)
		}
		if err == nil {
			done = restore
		} else if !sleep.For(ctx, haltPace) {
			return
		}
	}
}

// keepReviewingDisplaced halts for each log that this voter has replaced as it rejoined, until ctx ends.
// The system may fail to list or to read one, so it looks again at each displacedPace.
func (c *LogCopy) keepReviewingDisplaced(ctx context.Context, access *quorum.Access) {
	for reviewed := map[notes.File]bool{}; ctx.Err() == nil; {
		backups, changed := c.agreed.Displaced()
		for _, backup := range backups {
			if reviewed[backup] {
				continue
			}
			theirs, end, err := c.stateIn(backup)
			_, isUnread := errors.AsType[*fs.PathError](err)
			if reviewed[backup] = !isUnread; err != nil {
				c.logger.Warn("cannot compare a log that this voter once had with the cluster's", "file", backup, "error", err)
				continue
			}
			for c.reviewDisplaced(ctx, access, backup, theirs, end) != nil {
				if !sleep.For(ctx, haltPace) {
					return
				}
			}
		}
		if sleep.Unless(ctx, displacedPace, changed); isClosed(changed) {
			clear(reviewed) // A new backup may have an old one's name.
		}
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (c *LogCopy) stateIn(backup notes.File) (*safety.State, safety.LogEnd, error) {
	log, err := c.agreed.ReadDisplaced(backup)
	if err != nil {
		return nil, safety.LogEnd{}, err
	}
	state, err := replay(log.Contents())
	return state, endOf(log), err
}

// reviewDisplaced removes a backup, given its state and its end, unless that shows a loss.
func (c *LogCopy) reviewDisplaced(
	ctx context.Context, access *quorum.Access, backup notes.File, theirs *safety.State, end safety.LogEnd,
) error {
	ours, err := access.Read(ctx)
	if err != nil {
		return err
	}
	lost := lacks(ours.State, theirs)
	if len(lost) == 0 || ours.WentOnFromLater(end) || hasGivenUp(ours.State, theirs) {
		backup.Remove()
		return nil
	}
	reason := fmt.Sprintf("the cluster has started from old disks, and the log that %s had holds acts or notices that "+
		"it lacks; repeat those, which that voter has logged, or stop every validator and restore %s there", c.name, backup)
	if err := haltForLoss(ctx, access, filepath.Base(string(backup)), reason); err != nil {
		return err
	}
	for _, line := range lost {
		c.logger.Error("the cluster lacks what this voter's log once held", "backup", backup, "lost", line)
	}
	for _, halt := range theirs.HaltsInForce() {
		if err := beginAgain(ctx, access, halt); err != nil {
			return err
		}
	}
	return revokeAgain(ctx, access, ours.State, theirs)
}

// hasGivenUp reports whether an operator has put one state in the place of another, by a founding or a later restore.
func hasGivenUp(state, other *safety.State) bool {
	isHeir := state.Confirmation() == nil && state.NoticeBase() > other.NoticeBase()
	return isHeir || state.Network().Key != other.Network().Key
}

// beginAgain puts a lost halt back, under a new number. It leaves out one whose chain was lost too.
func beginAgain(ctx context.Context, access *quorum.Access, lost api.Halt) error {
	ours, err := access.Read(ctx)
	if err != nil {
		return err
	}
	record := &safety.Halt{
		Key: lost.Key, ChainID: lost.ChainID, Route: api.Route{From: lost.From, To: lost.To},
		Act:   safety.Act{By: lost.By, Reason: lost.Reason, UnixMilli: uint64(max(0, lost.At.UnixMilli()))},
		After: uint64(len(ours.Halts())),
	}
	isHeld := slices.ContainsFunc(ours.Halts(), func(h api.Halt) bool { return h.Key == lost.Key && h.At.Equal(lost.At) })
	if _, refusal := ours.Apply(record); refusal == nil && !isHeld {
		_, err = access.Change(ctx, record)
	}
	return err
}
