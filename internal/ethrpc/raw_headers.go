package ethrpc

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/rawheader"
)

// maxRawHeadersBytes is three times what the most blocks that are read at once usually take.
const maxRawHeadersBytes = 4 << 20

// RawHeaders keeps the RLP of a chain's headers from when they are read until they are agreed. A [Header] does not hold
// it, as those are kept in great numbers, and a chain can make each over 100 kB long. It is safe for concurrent use.
type RawHeaders struct {
	mu      sync.Mutex
	byBlock map[api.Block][]byte
	bytes   int
}

// Add keeps a header's RLP. It is filed under its own hash, so it may come from anybody.
func (r *RawHeaders) Add(header []byte) {
	b, _ := rawheader.Read(header)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byBlock == nil || r.bytes+len(header) > maxRawHeadersBytes {
		r.byBlock, r.bytes = map[api.Block][]byte{}, 0 // Any that are still needed are read again.
	}
	r.bytes += len(header) - len(r.byBlock[b])
	r.byBlock[b] = header
}

// Get returns the RLP of a block's header and the timestamp in it, or nil if it is not held unspoiled.
func (r *RawHeaders) Get(b api.Block) (header []byte, time uint64) {
	r.mu.Lock()
	header = r.byBlock[b]
	r.mu.Unlock()
	if time, ok := rawheader.Time(header, b); ok {
		return header, time
	}
	return nil, 0
}

// ForgetBelow drops the headers below a height.
func (r *RawHeaders) ForgetBelow(number uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.byBlock, func(b api.Block, header []byte) bool {
		if b.Number < number {
			r.bytes -= len(header)
		}
		return b.Number < number
	})
}

// RawHeaders returns the RLP of the headers that have lately been read.
func (c *Chain) RawHeaders() *RawHeaders { return &c.rawHeaders }

// RawHeader returns the RLP of a block's header, and the timestamp in it. It asks the nodes if it must.
func (c *Chain) RawHeader(ctx context.Context, b api.Block) (header []byte, time uint64, err error) {
	if header, time = c.rawHeaders.Get(b); header != nil {
		return header, time, nil
	}
	if _, err := c.fetchHeader(ctx, b.Hash); err != nil {
		return nil, 0, err
	}
	if header, time = c.rawHeaders.Get(b); header == nil {
		return nil, 0, fmt.Errorf("the header with the hash of block %v is not that block's, or was not kept", b)
	}
	return header, time, nil
}
