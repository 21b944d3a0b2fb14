package ethrpc

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/hashing"
	"github.com/meridian-network/belay/message"
)

// A log's fingerprint needs its block's hash, but its checksum does not, and that is most of the work. So a draft's
// checksums are made while it is being built, and not in the moment when all chains publish.

// checksummer makes the checksums of one block's parts. They finish in any order, and a part's logs have their indexes
// only once all earlier parts have.
type checksummer struct {
	first message.Position

	mu sync.Mutex
	// finished has, by their places, the parts that wait for an earlier one.
	finished map[int]*logsPart
	// parts and logs count those that have their indexes.
	parts int
	logs  uint32
}

func newChecksummer(first message.Position) *checksummer {
	return &checksummer{first: first, finished: map[int]*logsPart{}}
}

func (c *checksummer) newPart() *logsPart { return &logsPart{checksummer: c} }

// take makes the checksums of a part that has finished, unless it must wait, and of those that waited for it.
func (c *checksummer) take(p *logsPart) {
	ready, at := c.number(p)
	batch := hashing.NewBatch()
	defer batch.Release()
	for _, part := range ready {
		for k := range part.done {
			hashes := part.done[k].Hashes
			checksums := logHashLists.get(len(hashes))
			batch.ChecksumsFrom(at, hashes, checksums)
			part.checksums, at.LogIndex = append(part.checksums, checksums), at.LogIndex+uint32(len(hashes))
		}
	}
}

// number returns the parts that now have their indexes, and the position of their first log.
func (c *checksummer) number(p *logsPart) (ready []*logsPart, at message.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, c.finished[p.slice.place] = c.first, p
	at.LogIndex = c.logs
	for ; c.finished[c.parts] != nil; c.parts++ {
		next := c.finished[c.parts]
		for k := range next.done {
			c.logs += uint32(len(next.done[k].Hashes))
		}
		ready = append(ready, next)
		delete(c.finished, c.parts)
	}
	return ready, at
}

// join is [joinLogs] for all of its parts.
func (c *checksummer) join(parts []*logsPart) *Logs {
	logs, checksums := joinLogs(parts), make([]common.Hash, 0, c.logs)
	for _, part := range parts {
		for _, some := range part.checksums {
			checksums = logHashLists.moveTo(checksums, some)
		}
	}
	logs.Checksums, logs.First = checksums, c.first
	return logs
}
