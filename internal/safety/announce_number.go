package safety

import (
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// A sequencer numbers its announcements, and each number works once. So a copy that arrives late does nothing,
// whatever has become of its blocks since. Belay's own records, and those of release de916af3, have no number.

func (a *Announce) apply(t *step) error {
	if a.Number == 0 {
		return a.applyToBlocks(t)
	}
	c, err := t.chain(a.Chain)
	switch {
	case err != nil:
		return err
	case a.Again && a.Number == c.LastAnnouncement:
		return a.applyToBlocks(t)
	case a.Number <= c.LastAnnouncement:
		return ErrNoNews
	}
	// The number is used up even if the blocks stand. They may be posted now, and not when a copy arrives.
	c.LastAnnouncement = a.Number
	if err := a.applyToBlocks(t); !errors.Is(err, ErrNoNews) {
		return err
	}
	return nil
}

// LastAnnouncement returns the highest number that the chain has given an announcement, or 0.
func (v Chain) LastAnnouncement() uint64 { return v.c.LastAnnouncement }

// Passed reports whether an announcement's number is too low for it to work. A repeat of the chain's last announcement
// has not been passed, as long as a new number would change nothing: it shares the first copy's outcome.
func (s *State) Passed(a Announce) bool {
	if last := s.chains[a.Chain].LastAnnouncement; a.Number != last {
		return a.Number < last
	}
	a.Again = true
	_, err := s.Apply(&a)
	return a.Number == 0 || !errors.Is(err, ErrNoNews)
}

// AnnounceReply says what has become of the blocks of an announcement that no longer waits.
func (v Chain) AnnounceReply(first, last api.Block) api.AnnounceReply {
	c := v.c
	reply := api.AnnounceReply{LastAnnouncement: hexutil.Uint64(c.LastAnnouncement)}
	firstIsPosted := first.Number <= c.Posted
	fell := c.fateOf(first)
	if fell == nil && firstIsPosted {
		fell = c.fateOf(last)
	}
	switch {
	case fell != nil:
		reply.Outcome, reply.Notice = api.OutcomeRolledBack, hexutil.Uint64(fell.Notice)
	case firstIsPosted:
		reply.Outcome = api.OutcomePosted
	case c.has(first):
		reply.Outcome = api.OutcomeBuiltUpon
	default:
		reply.Outcome = api.OutcomeRolledBack // They were never taken, and are now kept out.
	}
	return reply
}
