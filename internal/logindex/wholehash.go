//go:build wholehashes

package logindex

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/message"
)

const (
	// formatName changes whenever the meaning of stored bytes does.
	formatName = "belay log index: whole hashes"
	entryBytes = common.HashLength
)

// entry is what is kept of one log: its hash.
type entry [entryBytes]byte

func (format) entryOf(_ message.Position, logHash common.Hash) entry { return entry(logHash) }

func (format) compare(stored entry, claim message.Claim) Result {
	if claim.Position.Checksum(common.Hash(stored)) == claim.Checksum {
		return Matches
	}
	return Differs
}
