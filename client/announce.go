package client

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

var errNoNumberLeft = errors.New("belay: the chain has given an announcement the highest possible number")

// An announcement goes to two validators at once, so that it loses no time if one has just died or is paused.
var announcing = delivery{copies: 2, widenEvery: 100 * time.Millisecond, pause: 50 * time.Millisecond}

// Rewind names the blocks that a sequencer has dropped.
type Rewind struct {
	First, Last api.Block
	// Unsent says that none of them was given to the batcher, or will be. Belay may act on that without reading
	// settlement, so set it only if you are sure. [SentBlocks] works it out.
	Unsent bool
}

// AnnounceRewind is [Client.Announce] for blocks that may have been given to the batcher.
func (c *Client) AnnounceRewind(ctx context.Context, chain message.ChainID, first, last api.Block) error {
	_, err := c.Announce(ctx, chain, Rewind{First: first, Last: last})
	return err
}

// Announce tells Belay that the sequencer has dropped some blocks, so that the chains which consumed from them are told
// at once, and not when a rival block appears. It needs the chain's [Options.Key], and returns what became of them.
//
// The client numbers a chain's announcements, and sends one at a time. It keeps trying until ctx ends, or for 30 s if
// that has no deadline. A call that fails may still take effect, but not after a later one has succeeded.
func (c *Client) Announce(ctx context.Context, chain message.ChainID, dropped Rewind) (api.AnnounceReply, error) {
	ctx, cancel := bounded(ctx)
	defer cancel()
	a := c.announcerOf(chain)
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return api.AnnounceReply{}, ctx.Err()
	}
	if !a.informed.Load() {
		_, _ = c.Gate(ctx, chain) // If this fails, the first reply gives the last number.
	}
	call := api.Announcement{First: dropped.First, Last: dropped.Last, Unsent: dropped.Unsent}
	for a.last.Load() < math.MaxUint64 {
		call.Number = a.last.Load() + 1
		var reply api.AnnounceReply
		if err := c.record(ctx, announcing, &reply, "belay_announceRewind", call.Params(chain)...); err != nil {
			return api.AnnounceReply{}, err
		}
		if uint64(reply.LastAnnouncement) < call.Number {
			return api.AnnounceReply{}, errBadReply
		}
		a.note(uint64(reply.LastAnnouncement))
		if reply.Outcome != api.OutcomePassed {
			return reply, nil
		}
	}
	return api.AnnounceReply{}, errNoNumberLeft
}

// announcer numbers one chain's announcements. Each takes the number after the highest that Belay has recorded, and
// not after the highest that was sent. So a call that was given up, even by an earlier process, never has a higher
// number than the next, and nothing need be saved across a restart.
type announcer struct {
	// turn has a token while a call is under way.
	turn chan struct{}
	// last is the highest number that a validator has reported. It does not fall when Belay is restored from a backup.
	last atomic.Uint64
	// informed is set once a validator has reported any.
	informed atomic.Bool
}

func (c *Client) announcerOf(chain message.ChainID) *announcer {
	a, known := c.announcers.Load(chain)
	if !known {
		a, _ = c.announcers.LoadOrStore(chain, &announcer{turn: make(chan struct{}, 1)})
	}
	return a.(*announcer)
}

func (a *announcer) note(recorded uint64) {
	raise(&a.last, recorded)
	a.informed.Store(true)
}
