package ethrpc

import (
	"context"
	"maps"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

// Posting says that an address emitted a batch of a chain.
type Posting struct {
	Inbox   common.Address
	ChainID message.ChainID
}

// Postings returns who emitted batches in a settlement block, whatever the configured
// inbox is. Anyone can emit such a log, so this only helps to find a mistyped address.
func (c *Chain) Postings(ctx context.Context, header Header) (map[Posting]bool, error) {
	parts, err := fromReceipts(ctx, c, header, math.MaxInt64, func() postingsPart { return postingsPart{} })
	all := postingsPart{}
	for _, part := range parts {
		maps.Copy(all, part)
	}
	return all, err
}

type postingsPart map[Posting]bool

func (p postingsPart) add(log *rawLog) {
	if batch, _, ok := parseBatch(log.topics, log.data); ok {
		p[Posting{log.address, batch.ChainID}] = true
	}
}

func (p postingsPart) finish() (bytes int64) {
	const entryBytes = 128
	return int64(len(p)) * entryBytes
}
