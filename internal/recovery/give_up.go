package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// storedRestoreTimeout bounds a confirmation's wait for the store.
const storedRestoreTimeout = 3 * time.Second

// GiveUpOthers must succeed before a restored cluster is confirmed. It refuses while the archive, or a former voter that
// has given its recollection, holds an act or a notice that the cluster lacks, or digests of archived logs that
// it cannot take over, unless that loss has one of some codes.
func (c *LogCopy) GiveUpOthers(ctx context.Context, state *safety.State, from []Recollection, codes []string) error {
	var readers []config.Voter
	for _, m := range c.agreed.Members() {
		if !m.Voter && slices.ContainsFunc(from, func(r Recollection) bool { return r.Name == m.Name }) {
			readers = append(readers, config.Voter{Name: m.Name, Peer: m.Peer})
		}
	}
	saved, err := c.agreed.SavedLogs(ctx, readers)
	if err != nil {
		return &api.Error{Code: api.CodeRetry, Message: "waiting for " + err.Error()}
	}
	if err := mayGiveUp(state, saved, nil, codes, "run `belay recover` there"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storedRestoreTimeout)
	defer cancel()
	err = c.Writer.TakeOver(ctx, func(ctx context.Context, found []logcopy.Found) error {
		unprovable, err := c.keepDigests(ctx, state, found)
		if err != nil {
			return err
		}
		return mayGiveUp(state, named(found), unprovable, codes, "restore again with --copy NAME")
	})
	if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
		return err
	}
	return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf(
		"the archive must hold the restored log first, or a later restore would miss this one: %v", err)}
}

func copyName(c logcopy.Found) string { return "the archive's copy " + c.Name() }

func named(found []logcopy.Found) (saved []raftlog.Saved) {
	for _, c := range found {
		saved = append(saved, raftlog.Saved{Name: copyName(c), Copy: c.Copy})
	}
	return saved
}

// mayGiveUp is also given what else would be lost with each log, by its name.
func mayGiveUp(state *safety.State, others []raftlog.Saved, more map[string]loss, codes []string, toKeep string) error {
	var list, flags string
	accepted := true
	for _, other := range others {
		lost, err := lacksOf(state, other.Copy)
		if err != nil {
			lost = loss{"a log that cannot be applied: " + err.Error()}
		}
		if lost = append(lost, more[other.Name]...); len(lost) > 0 {
			list += fmt.Sprintf("%s holds what this cluster lacks: %v. ", other.Name, lost)
			flags += " --give-up " + lost.code()
			accepted = accepted && slices.Contains(codes, lost.code())
		}
	}
	if accepted {
		return nil
	}
	return caller.Refused("%sTo keep that, stop every validator, and %s. To lose it, add%s, "+
		"and repeat the acts that you need before you resume", list, toKeep, flags)
}
