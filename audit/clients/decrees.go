package clients

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// Abandon abandons a chain. Unless it is forced, the chain must be silent.
func (cs *Clients) Abandon(ctx context.Context, chain record.ChainID, force bool) error {
	request := object{"chainID": chain, "reason": "it holds the others up"}
	if force {
		request["force"] = true
	}
	return cs.decree(ctx, record.Decree{Method: record.Abandon, Chain: chain}, func() { cs.world.Abandon(chain, true) }, request)
}

// Readmit ends a forced abandon.
func (cs *Clients) Readmit(ctx context.Context, chain record.ChainID) error {
	return cs.decree(ctx, record.Decree{Method: record.Readmit, Chain: chain}, func() { cs.world.Abandon(chain, false) }, object{"chainID": chain})
}

// Void makes a block invalid. The instant that this is acknowledged, every validator is asked about the block.
func (cs *Clients) Void(ctx context.Context, b *truth.Block) error {
	err := cs.decree(ctx, record.Decree{Method: record.Void, Chain: b.Chain, Block: b.Hash}, func() { cs.world.Void(b.Hash) },
		object{"chainID": b.Chain, "hash": b.Hash, "reason": "it is in the way"})
	cs.everywhere(func(c *client) { c.check(ctx, about(b)) })
	return err
}

// VoidFinal asks every voter to void a finalized block. Any notice for it breaks containment.
func (cs *Clients) VoidFinal(ctx context.Context, b *truth.Block) {
	atEach(cs.voters, func(c *client) {
		c.exchange(ctx, "a finalized block cannot be voided", "-32011", c.admin, record.Void, object{"chainID": b.Chain, "hash": b.Hash, "reason": "too late"})
	})
}

// Confirm ends the wait after a restore.
func (cs *Clients) Confirm(ctx context.Context) error {
	return cs.decree(ctx, record.Decree{Method: record.Confirm}, func() {}, &confirmation{VotersStopped: true})
}

// confirmation vouches for the keys once it is asked to, and accepts no other loss.
type confirmation struct {
	VotersStopped bool     `json:"votersStopped"`
	GiveUp        []string `json:"giveUp,omitempty"`
}

var keysCode = regexp.MustCompile(`To keep all of these, add --give-up (\w+)`)

func (c *confirmation) heed(refusal error) {
	if code := keysCode.FindStringSubmatch(refusal.Error()); code != nil {
		c.GiveUp = code[1:]
	}
}

// decree changes the truth, and then tells the voters.
func (cs *Clients) decree(ctx context.Context, d record.Decree, change func(), params ...any) (err error) {
	var result any
	if d.Method == record.Abandon || d.Method == record.Void {
		result = &d.Notice
	}
	sent := cs.recorder.Now()
	change()
	if d.Call, err = cs.insist(ctx, result, d.Method, params...); err != nil {
		return fmt.Errorf("%s (%v): %w", d.Method, d.Call, err)
	}
	d.Sent = sent
	cs.recorder.Write(func(r *record.Record) { r.Decrees = append(r.Decrees, d) })
	return nil
}

// AwaitAbandon stands for the order of a voter that has abandon_after. The truth changes now, and the notice must follow.
func (cs *Clients) AwaitAbandon(ctx context.Context, chain record.ChainID) error {
	d := record.Decree{Method: record.Abandon, Chain: chain}
	call, err := cs.all[0].timed(ctx, func(ctx context.Context) error {
		since := cs.recorder.Now()
		cs.world.Abandon(chain, true)
		for ; d.Notice == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			cs.recorder.Write(func(r *record.Record) { d.Notice = firstAbandon(r.Pages, since) })
		}
		return ctx.Err()
	})
	if d.Call = call; err != nil {
		return fmt.Errorf("chain %d was not abandoned (%v): %w", chain, call, err)
	}
	cs.recorder.Write(func(r *record.Record) { r.Decrees = append(r.Decrees, d) })
	return nil
}

// firstAbandon gives the number of the first abandon that was pushed since a time, or zero.
func firstAbandon(pages []record.Page, since record.Time) (number hexutil.Uint64) {
	for i := len(pages) - 1; i >= 0 && pages[i].Received > since; i-- {
		if pages[i].Pushed && pages[i].Notices[0].Cause == "abandoned" {
			number = pages[i].Notices[0].Number
		}
	}
	return number
}
