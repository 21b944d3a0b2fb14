package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
)

// storedRestoreTimeout bounds a confirmation's wait for the store.
const storedRestoreTimeout = 3 * time.Second

// GiveUpOthers must succeed before a restored cluster is confirmed. It refuses while the archive, or a former voter that
// has given its recollection, holds an act or a notice that the cluster lacks, unless that loss has one of some codes.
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
	if err := mayGiveUp(state, saved, codes, "run `belay recover` there"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storedRestoreTimeout)
	defer cancel()
	err = c.Writer.TakeOver(ctx, func(found []logcopy.Found) error {
		return mayGiveUp(state, named(found), codes, "restore again with --copy NAME")
	})
	if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
		return err
	}
	return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf(
		"the archive must hold the restored log first, or a later restore would miss this one: %v", err)}
}

func named(found []logcopy.Found) (saved []raftlog.Saved) {
	for _, c := range found {
		saved = append(saved, raftlog.Saved{Name: "the archive's copy " + c.Name(), Copy: c.Copy})
	}
	return saved
}

func mayGiveUp(state *safety.State, others []raftlog.Saved, codes []string, toKeep string) error {
	var list, flags string
	accepted := true
	for _, other := range others {
		lost, err := lacksOf(state, other.Copy)
		if err != nil {
			lost = loss{"a log that cannot be applied: " + err.Error()}
		}
		if len(lost) > 0 {
			list += fmt.Sprintf("%s holds what this cluster lacks: %v. ", other.Name, lost)
			flags += " --give-up " + lost.code()
			accepted = accepted && slices.Contains(codes, lost.code())
		}
	}
	if accepted {
		return nil
	}
	return rpc.Refused("%sTo keep that, stop every validator, and %s. To lose it, add%s, "+
		"and repeat the acts that you need before you resume", list, toKeep, flags)
}
