package provision

import (
	"context"
	"slices"

	"github.com/meridian-network/belay/message"
)

// An operator may vouch for settlement up to some block. That says nothing of what came next: a chain's next batch
// may skip blocks, or be a rival of one that was vouched for. So each ledger begins with its chain's last trusted batch.

// takeLastTrusted reads settlement backward from the block trusted, until each chain has a batch or cannot have one.
func takeLastTrusted(ctx context.Context, settlement *settlementReader, trusted uint64, wanting []*ledger) (err error) {
	earliest := map[*ledger]uint64{}
	for _, l := range wanting {
		if earliest[l], err = l.earliestPosting(ctx); err != nil {
			return err
		}
	}
	older := *settlement
	if trusted+1 < older.oldest.Number {
		if older.oldest, err = older.AgreedAt(ctx, trusted+1); err != nil {
			return err
		}
	}
	for {
		if wanting, err = takeNewest(ctx, older.batches, wanting); err != nil {
			return err
		}
		wanting = slices.DeleteFunc(wanting, func(l *ledger) bool { return older.oldest.Time < earliest[l] })
		if len(wanting) == 0 || older.oldest.Number == 0 {
			return nil
		}
		older.batches = map[message.ChainID][]posted{}
		if failure := older.readOlder(ctx, 0); failure != nil { // The nodes may have dropped those blocks.
			for _, l := range wanting {
				l.unfound = failure
			}
			return ctx.Err()
		}
	}
}

// takeNewest gives each ledger the newest trusted batch of its chain, and returns those that have none.
func takeNewest(ctx context.Context, newestFirst map[message.ChainID][]posted, ledgers []*ledger) (wanting []*ledger, err error) {
	for _, l := range ledgers {
		batches := newestFirst[l.Nodes().Config.ID]
		if k := slices.IndexFunc(batches, func(b posted) bool { return b.in <= l.trusted && len(b.Hashes) > 0 }); k < 0 {
			wanting = append(wanting, l)
		} else if err := l.take(ctx, batches[k]); err != nil {
			return nil, err
		}
	}
	return wanting, nil
}
