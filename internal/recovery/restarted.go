package recovery

import (
	"math/rand/v2"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// restarted returns the first record of a cluster, and the first after every voter has stopped.
func (c *LogCopy) restarted(counts []raftlog.Count) []byte {
	var seen []safety.NoticeRun
	for _, count := range counts {
		seen = append(seen, safety.NoticeRun(count))
	}
	record := safety.NewRestarted(rand.Uint64(), seen)
	record.From = c.skipsFrom.Load()
	return safety.Encode(record)
}

// endOf is zero for a log whose last term is not known.
func endOf(log *raftlog.Copy) safety.LogEnd {
	if log == nil || log.TermInHistory() == 0 {
		return safety.LogEnd{}
	}
	return safety.LogEnd{History: log.History.Name, Term: log.Term}
}

// noteProgress notes the latest notice, act and finality outside the data folder, before anyone can be told of them.
func (c *LogCopy) noteProgress(state *safety.State) {
	if state.Network() != nil {
		c.agreed.Count(raftlog.Count(state.NoticeRun()))
		c.agreed.Mark(state.NoticeBase(), state.LatestAct(), finalityOf(state))
	}
}

// finalityOf adds up the chains' finalized heights.
func finalityOf(state *safety.State) (sum uint64) {
	for i := range state.Network().Chains {
		sum += state.Chain(i).Height(api.Finalized)
	}
	return sum
}

// Observe is given each change of the state before any question can see it.
// It also notes the numbers that a leap has passed over, of which only one other voter may have known.
func (c *LogCopy) Observe(before, after *safety.State) {
	c.hurryCopy(before, after)
	if before.LeftOldVoters() != after.LeftOldVoters() {
		c.noteTakeover(after)
	}
	was, is := before.NoticeRun(), after.NoticeRun()
	if was.From != is.From {
		c.agreed.Count(raftlog.Count{From: was.From, Latest: is.From})
	}
	hasNews := was != is || before.LatestAct() != after.LatestAct()
	if hasNews || before.Network() == nil || finalityOf(before) != finalityOf(after) {
		c.noteProgress(after)
	}
}

// TakeCheckpoint is [LogCopy.Observe] for a state that comes from a checkpoint.
func (c *LogCopy) TakeCheckpoint(state *safety.State) {
	c.news.Store(state)
	c.Writer.Hurry(raftlog.Count(state.NoticeRun()))
	c.noteTakeover(state)
	c.noteDrill(state)
	c.noteProgress(state)
}
