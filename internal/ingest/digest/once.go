package digest

import (
	"context"
	"errors"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A final block counts as corroborated unless the ledger says otherwise. So one that the index gets from the nodes is
// hashed by another validator first. If none can do that, the block is kept all the same, as its logs may be about to
// be pruned. It is then listed in the ledger, here and on each peer that copies it. So is one that a check has asked
// for, as anyone may ask for any number of expired blocks.

// Witness returns what the log index's filler needs of the digester.
func (d *Digester) Witness() fill.Witness {
	return fill.Witness{
		Hashed: d.hashed, HashedOnce: d.hashedOnce, TakenOnce: d.takenOnce,
		BeforeArchiving: d.beforeArchiving, Archiving: d.archiving, FromArchive: d.fromArchive,
	}
}

func (d *Digester) takenOnce(chain message.ChainID, first, last uint64) {
	d.reopen(d.chainOf(chain), first, last)
}

// chainOf takes the ID of a chain that is followed.
func (d *Digester) chainOf(id message.ChainID) safety.Chain {
	state := d.Replica.Load()
	i, _ := state.IndexOf(id)
	return state.Chain(i)
}

func (d *Digester) hashed(ctx context.Context, b logindex.Block, logs *ethrpc.Logs, sum uint64) error {
	i, _ := d.Replica.Load().IndexOf(b.Chain)
	c, block := d.Replica.Load().Chain(i), api.Block{Number: b.Number, Hash: b.Hash}
	own := d.remember(i, b, logs, sum)
	if listed := d.ledger.sumOf(c, block); listed != 0 && listed != sum {
		d.alarm(blockQuestion(i, block), errHashingsDiffer.Error())
		return errHashingsDiffer
	} else if listed != 0 || !d.ledger.has(c, block) {
		return nil
	}
	if !ethrpc.IsForClient(ctx) {
		ctx, cancel := context.WithTimeout(ctx, idlePatience)
		defer cancel()
		if err := d.secondHashing(ctx, blockQuestion(i, block), own); err == nil || errors.Is(err, errHashingsDiffer) {
			return err
		}
	}
	d.reopen(c, b.Number, b.Number)
	return nil
}

func (d *Digester) hashedOnce(chain message.ChainID, first, last uint64) bool {
	return d.ledger.openFinal(d.chainOf(chain), first, last) != nil
}
