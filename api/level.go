// Package api is Belay's vocabulary on the wire: what its JSON-RPC methods take
// and give. Quantities are 0x-hex strings.
package api

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// Level says how safe a block is. Each level implies those before it. The zero
// value is no level.
type Level uint8

// The four levels.
const (
	// LocalUnsafe: the block has been seen, and is not known to be invalid.
	LocalUnsafe Level = iota + 1
	// CrossUnsafe: every message that it depends on, at any distance, is right.
	CrossUnsafe
	// CrossSafe: all of that is posted on settlement.
	CrossSafe
	// Finalized: all of that is posted in finalized settlement blocks.
	Finalized
)

// Levels lists the levels from the lowest.
var Levels = [...]Level{LocalUnsafe, CrossUnsafe, CrossSafe, Finalized}

var levelNames = [...]string{"none", "local-unsafe", "cross-unsafe", "cross-safe", "finalized"}

// String returns the level's name on the wire.
func (l Level) String() string {
	if l > Finalized {
		return fmt.Sprintf("level(%d)", uint8(l))
	}
	return levelNames[l]
}

// MarshalText implements [encoding.TextMarshaler].
func (l Level) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (l *Level) UnmarshalText(text []byte) error {
	for _, level := range Levels {
		if string(text) == levelNames[level] {
			*l = level
			return nil
		}
	}
	return fmt.Errorf("unknown level %.32q: want one of %v", text, Levels)
}

// Block names a block of some chain.
type Block struct {
	Number uint64
	Hash   common.Hash
}

type blockJSON struct {
	Number hexutil.Uint64 `json:"number"`
	Hash   common.Hash    `json:"hash"`
}

// A notice for 120 chains names over a thousand blocks, and a cascade waits while
// they are written and read. So the usual spelling bypasses reflection.
const blockOpening, blockMiddle, blockClosing = `{"number":"0x`, `","hash":"0x`, `"}`

// String returns the number, and the start of the hash.
func (b Block) String() string { return fmt.Sprintf("%d:%x", b.Number, b.Hash[:4]) }

// MarshalJSON implements [json.Marshaler].
func (b Block) MarshalJSON() ([]byte, error) {
	text := strconv.AppendUint(append(make([]byte, 0, 112), blockOpening...), b.Number, 16)
	text = hex.AppendEncode(append(text, blockMiddle...), b.Hash[:])
	return append(text, blockClosing...), nil
}

// UnmarshalJSON implements [json.Unmarshaler].
func (b *Block) UnmarshalJSON(data []byte) error {
	if b.readAsWritten(data) {
		return nil
	}
	var wire blockJSON
	err := json.Unmarshal(data, &wire)
	*b = Block{uint64(wire.Number), wire.Hash}
	return err
}

// readAsWritten reads a block if it is spelled as MarshalJSON would.
func (b *Block) readAsWritten(data []byte) bool {
	data, opened := bytes.CutPrefix(data, []byte(blockOpening))
	data, closed := bytes.CutSuffix(data, []byte(blockClosing))
	number, hash, _ := bytes.Cut(data, []byte(blockMiddle))
	if !opened || !closed || len(hash) != 2*common.HashLength || len(number) > 1 && number[0] == '0' {
		return false
	}
	var numberErr error
	b.Number, numberErr = strconv.ParseUint(string(number), 16, 64)
	_, hashErr := hex.Decode(b.Hash[:], hash)
	return numberErr == nil && hashErr == nil
}
