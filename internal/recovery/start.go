package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// A start of every voter asks a store that fails again and again, for storePatience. Silence is then no sign of a loss.
const storePatience = 5 * time.Second

// reviewStart says whether the voters may go on from a log.
func (c *LogCopy) reviewStart(ctx context.Context, start raftlog.Start) raftlog.Verdict {
	state, err := new(safety.State), error(nil)
	if start.Log != nil {
		if state, err = replay(start.Log.Contents()); err != nil {
			return raftlog.Verdict{Obstacle: fmt.Sprintf("the log of %s cannot be applied: %v", c.name, err)}
		}
	}
	if obstacle := c.wouldErase(state, start.Erased); obstacle != "" {
		return raftlog.Verdict{Obstacle: obstacle}
	}
	var counts []raftlog.Count
	sign := notedLoss(state, start)
	if sign == "" {
		sign, counts = c.storedLoss(ctx, state, start.Log)
	}
	if sign == "" {
		return raftlog.Verdict{Counts: counts}
	}
	remedy := "run `belay recover` there"
	if state.Network() == nil {
		remedy = "restore a backup there. For a new cluster, delete every voter's memory files instead"
	}
	return raftlog.Verdict{Obstacle: fmt.Sprintf("every voter's log has gone back in time, as %s. Put a later data folder back "+
		"if there is one. Otherwise stop %s, and %s", sign, c.name, remedy)}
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
func (c *LogCopy) storedLoss(ctx context.Context, state *safety.State, log *raftlog.Copy) (string, []raftlog.Count) {
	if c.store == nil {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	var later string
	counts, err := c.store.Counts(ctx)
	if err == nil && state.Network() != nil && !state.Drill() {
		later, err = c.store.Beyond(ctx, state.Network().Key, state.NoticeBase(), log)
	}
	if later != "" {
		return "the archive has the later copy " + later, nil
	} else if err != nil {
		c.logger.Warn("starting without the archive's word on how far the log had gone", "error", err)
	}
	return "", counts
}
