package transfers

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// consumed lists the messages that one block consumes. It has a section for each [sourceRange], so a search reads
// little of it. It is empty if the block consumes nothing.
//
//	consumed   | sections: 4 | for each: (range: 8, its bytes: 4) | CRC: 4 | section | section | ... |
//	section    | entry | entry | ... | CRC: 4 |
//	entry      | [messageID]: 12 | the consuming transaction's place in its block: 4 |
type consumed []byte

const (
	blocksInRange              = 64
	countBytes, rowBytes       = 4, 12
	messageIDBytes, entryBytes = 12, 16
)

// sourceRange names 64 consecutive blocks of a chain.
type sourceRange uint64

func rangeOf(at *message.Position) sourceRange {
	return sourceRange(xxhash.Sum64(at.ChainID[:]) + at.BlockNumber/blocksInRange)
}

// messageID names a message within its [sourceRange]: by its block and log, and by 7 bytes of its checksum. Those tell
// it from a message of another branch, or a forged one, in a block that has yet to fall for that.
type messageID [messageIDBytes]byte

func idOf(claim *message.Claim) (id messageID) {
	id[0] = byte(claim.BlockNumber % blocksInRange)
	binary.BigEndian.PutUint32(id[1:], claim.LogIndex)
	copy(id[5:], claim.Checksum[1:])
	return id
}

func consumedOf(logs *ethrpc.Logs) consumed {
	// The first pass measures the sections, so that the second writes each entry in its place.
	type section struct{ start, end int }
	sections, homes := map[sourceRange]*section{}, make([]*section, len(logs.Consumed))
	for k := range logs.Consumed {
		source := rangeOf(&logs.Consumed[k].Position)
		if homes[k] = sections[source]; homes[k] == nil {
			homes[k] = new(section)
			sections[source] = homes[k]
		}
		homes[k].end += entryBytes
	}
	if len(sections) == 0 {
		return nil
	}
	next := countBytes + len(sections)*rowBytes + checksumBytes
	all := make([]byte, next+len(homes)*entryBytes+len(sections)*checksumBytes)
	head := binary.BigEndian.AppendUint32(all[:0], uint32(len(sections)))
	for _, source := range slices.Sorted(maps.Keys(sections)) {
		size := sections[source].end + checksumBytes
		head = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(head, uint64(source)), uint32(size))
		*sections[source] = section{next, next}
		next += size
	}
	seal(head, 0)
	for k, s := range homes {
		m := &logs.Consumed[k]
		*(*messageID)(all[s.end:]) = idOf(&m.Claim)
		binary.BigEndian.PutUint32(all[s.end+messageIDBytes:], logs.Emitters[m.LogIndex])
		s.end += entryBytes
	}
	for _, s := range sections {
		seal(all[:s.end], s.start)
	}
	return all
}

// eachSection lends visit each section, still sealed.
func (c consumed) eachSection(visit func(sourceRange, []byte)) error {
	if len(c) < countBytes {
		return errDamaged
	}
	next := countBytes + int(binary.BigEndian.Uint32(c))*rowBytes + checksumBytes
	if next > len(c) {
		return errDamaged
	}
	head, err := unseal(c[:next])
	if err != nil {
		return err
	}
	for row := range slices.Chunk(head[countBytes:], rowBytes) {
		end := next + int(binary.BigEndian.Uint32(row[8:]))
		if end > len(c) {
			return errDamaged
		}
		visit(sourceRange(binary.BigEndian.Uint64(row)), c[next:end])
		next = end
	}
	return nil
}

// find calls found for each consumption of some messages, which are all of one source block.
func (c consumed) find(q *search, found func(message int, place uint32)) error {
	var sealed []byte
	err := c.eachSection(func(source sourceRange, section []byte) {
		if source == q.source {
			sealed = section
		}
	})
	if err != nil || sealed == nil {
		return err
	}
	section, err := unseal(sealed)
	for ; len(section) >= entryBytes; section = section[entryBytes:] {
		if section[0] != q.block {
			continue
		}
		if k, wanted := q.messages[messageID(section)]; wanted {
			found(k, binary.BigEndian.Uint32(section[messageIDBytes:]))
		}
	}
	return err
}

// search names some messages of one block.
type search struct {
	source sourceRange
	block  byte
	// messages gives each one's place among them.
	messages map[messageID]int
}

func newSearch(claims []message.Claim) *search {
	q := &search{rangeOf(&claims[0].Position), idOf(&claims[0])[0], map[messageID]int{}}
	for k := range claims {
		q.messages[idOf(&claims[k])] = k
	}
	return q
}
