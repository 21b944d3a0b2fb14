package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// unconfirmedPatience is how long a restored cluster's start waits for the store. It may go on without, as it decides
// nothing until its confirmation, and that waits for the store.
const unconfirmedPatience = 5 * time.Second

// reviewStart says whether the voters may go on from a log.
func (c *LogCopy) reviewStart(ctx context.Context, start raftlog.Start) raftlog.Verdict {
	state, err := new(safety.State), error(nil)
	if start.Log != nil {
		if state, err = replay(start.Log.Contents()); err != nil {
			return raftlog.Verdict{Obstacle: fmt.Sprintf("the log of %s cannot be applied: %v", c.name, err)}
		}
	}
	if start.IsReturn {
		return c.reviewReturn(ctx, state, *start.Log)
	}
	if c.skipsFrom.Store(safety.LogEnd{}); start.Skips && state.Rules() >= safety.Rules4 {
		c.skipsFrom.Store(endOf(start.Log))
	}
	if obstacle := c.wouldErase(state, start.Erased); obstacle != "" {
		return raftlog.Verdict{Obstacle: obstacle}
	}
	var counts []raftlog.Count
	sign := notedLoss(state, start)
	if sign == "" {
		sign, counts, err = c.storedLoss(ctx, state, start.Log)
	}
	if err != nil && state.Confirmation() == nil {
		return raftlog.Verdict{Unfinished: true, Obstacle: fmt.Sprintf("waiting for the archive, which may hold a later log "+
			"than the voters' disks: %v. If it is lost for good, make a new bucket, or take `archive` out of every file", err)}
	}
	if sign == "" && err == nil && start.Skips {
		if err := c.noteSkip(ctx, state, start.Log); errors.Is(err, errNoWitness) {
			return raftlog.Verdict{Obstacle: err.Error()}
		} else if err != nil {
			return raftlog.Verdict{Unfinished: true, Obstacle: fmt.Sprintf("waiting for the archive to take a write, "+
				"as it must know of a skip before that takes effect: %v", err)}
		}
	}
	if sign == "" {
		return raftlog.Verdict{Counts: counts}
	}
	remedy := "run `belay recover` there"
	if state.Network() == nil {
		remedy = "restore a backup there. For a new cluster, delete every voter's memory files instead"
	}
	return raftlog.Verdict{Obstacle: fmt.Sprintf("every voter's log has gone back in time, as %s. If a restore on other machines "+
		"has taken over, stop these voters, or make them its members. If not, put a later data folder back "+
		"if there is one. Otherwise stop %s, and %s", sign, c.name, remedy)}
}

// SkipNeedsArchive says why a cluster with no archive skips no voter.
const SkipNeedsArchive = "a voter is skipped only if the cluster's archive already has a copy of its log, as nothing else " +
	"would show that a disk is old, or tell that voter of the skip. Start it, on an empty disk if need be. " +
	"Or stop this voter, run `belay recover`, and post its takeover"

var errNoWitness = errors.New(SkipNeedsArchive)

// noteSkip is for [LogCopy.reviewReturn] at another machine of one of these voters. That machine looks only in the
// archive that it had, so one that is new will not do.
func (c *LogCopy) noteSkip(ctx context.Context, state *safety.State, log *raftlog.Copy) error {
	if c.store == nil {
		return errNoWitness
	}
	if state.Drill() || state.Network() == nil {
		return nil
	}
	if hasCopy, err := c.store.HasCopy(ctx, state.Network().Key); err != nil {
		return err
	} else if !hasCopy {
		return errNoWitness
	}
	return c.store.NoteSkip(ctx, log.History.Name)
}

// reviewReturn says whether this voter may run its member again, though it cannot hear most of the others.
func (c *LogCopy) reviewReturn(ctx context.Context, state *safety.State, log raftlog.Copy) raftlog.Verdict {
	log.Index = math.MaxUint64 // Its own history may well have gone on.
	sign, _, err := c.storedLoss(ctx, state, &log)
	var wasSkip bool
	if sign == "" && err == nil && !state.Drill() {
		wasSkip, err = c.store.HasSkip(ctx, log.History.Name)
	}
	switch {
	case sign != "" || wasSkip:
		return raftlog.Verdict{Obstacle: "by the archive, the cluster has begun again without this voter's disk. " +
			"Start the other voters, and let this one reach them"}
	case err != nil && state.Confirmation() == nil:
		return raftlog.Verdict{Unfinished: true, Obstacle: fmt.Sprintf("waiting for the other voters, or for the archive, "+
			"which would show if they had begun again without this voter's disk: %v", err)}
	}
	return raftlog.Verdict{}
}

// wouldErase says what to do about the voters whose logs hold what a state lacks, if there are any.
func (c *LogCopy) wouldErase(state *safety.State, erased []raftlog.Saved) (obstacle string) {
	for _, saved := range erased {
		theirs, err := replay(saved.Contents())
		if err != nil {
			return fmt.Sprintf("the log of %s cannot be applied: %v", saved.Name, err)
		}
		givenUp := state.Confirmation() == nil && state.NoticeBase() != theirs.NoticeBase()
		if lost := lacks(state, theirs); len(lost) > 0 && !givenUp {
			obstacle += fmt.Sprintf("%s holds what the log of %s lacks: %v. ", saved.Name, c.name, lost)
		}
	}
	if obstacle == "" {
		return ""
	}
	return obstacle + "Stop every validator. To keep that, move `log` out of the data folder of " + c.name +
		". To give it up, move `log` out of each data folder that holds it. Then start them again"
}

// notedLoss says how the voters' memory files show that a log lacks what was acknowledged, if they do.
func notedLoss(state *safety.State, start raftlog.Start) string {
	run := state.NoticeRun()
	for _, count := range start.Counts {
		if state.Network() != nil && count.From == run.From && count.Latest > run.Latest { // Counts outlast a new founding.
			return fmt.Sprintf("a voter remembers notice %d", count.Latest)
		}
	}
	for _, mark := range start.Marks {
		switch {
		case mark.History == 0:
		case state.Network() == nil: // A mark is noted only once the cluster's founding is agreed.
			return "a voter remembers that the cluster has run"
		case slices.Contains(start.Log.History.Earlier, mark.History):
		case mark.Restore == state.NoticeBase() && mark.Act > state.LatestAct():
			return fmt.Sprintf("a voter remembers act %d", mark.Act)
		case mark.Restore == state.NoticeBase() && mark.Finalized > finalityOf(state):
			return "a voter remembers a higher finalized head"
		case mark.Restore != state.NoticeBase() && !start.Restored && !slices.Contains(start.Log.Histories, mark.History):
			return "a voter remembers a later restore"
		}
	}
	return ""
}

// storedLoss is [notedLoss] for the store. It also returns how far the store knows notices to have gone.
// Snapshots of the voters' machines look just like the originals, so only the store can tell, and a start waits for it.
func (c *LogCopy) storedLoss(ctx context.Context, state *safety.State, log *raftlog.Copy) (string, []raftlog.Count, error) {
	if c.store == nil || state.Drill() {
		return "", nil, nil
	}
	if state.Confirmation() != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, unconfirmedPatience)
		defer cancel()
	}
	if err := c.store.Reach(ctx); err != nil {
		return "", nil, err
	}
	counts, err := c.store.Counts(ctx)
	if err != nil || state.Network() == nil {
		return "", counts, err
	}
	if givenUp, err := c.store.IsGivenUp(ctx, state.Network().Key, state.NoticeBase()); err != nil {
		return "", nil, err
	} else if givenUp {
		return "the archive says that a restore has given this cluster up", nil, nil
	}
	later, err := c.store.Beyond(ctx, state.Network().Key, state.NoticeBase(), log)
	if later != "" {
		return "the archive has the later copy " + later, nil, nil
	}
	return "", counts, err
}
