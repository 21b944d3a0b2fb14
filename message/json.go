package message

import (
	"encoding/json"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// identifierJSON has pointers so that a missing field is not taken for zero.
type identifierJSON struct {
	Origin      *common.Address `json:"origin"`
	BlockNumber *hexutil.Uint64 `json:"blockNumber"`
	LogIndex    *hexutil.Uint64 `json:"logIndex"`
	Timestamp   *hexutil.Uint64 `json:"timestamp"`
	ChainID     *ChainID        `json:"chainID"`
}

// MarshalJSON implements [json.Marshaler].
func (id Identifier) MarshalJSON() ([]byte, error) {
	return json.Marshal(identifierJSON{
		Origin:      &id.Origin,
		BlockNumber: new(hexutil.Uint64(id.BlockNumber)),
		LogIndex:    new(hexutil.Uint64(id.LogIndex)),
		Timestamp:   new(hexutil.Uint64(id.Timestamp)),
		ChainID:     &id.ChainID,
	})
}

// UnmarshalJSON implements [json.Unmarshaler]. All five fields are required.
func (id *Identifier) UnmarshalJSON(data []byte) error {
	var wire identifierJSON
	if err := json.Unmarshal(data, &wire); err != nil {
		return fmt.Errorf("%w: identifier: %w", ErrMalformed, err)
	}
	if wire.Origin == nil || wire.BlockNumber == nil || wire.LogIndex == nil || wire.Timestamp == nil || wire.ChainID == nil {
		return fmt.Errorf("%w: an identifier needs origin, blockNumber, logIndex, timestamp and chainID", ErrMalformed)
	}
	if *wire.LogIndex > math.MaxUint32 {
		return fmt.Errorf("%w: logIndex is above 32 bits", ErrMalformed)
	}
	*id = Identifier{*wire.Origin, Position{*wire.ChainID, uint64(*wire.BlockNumber), uint64(*wire.Timestamp), uint32(*wire.LogIndex)}}
	return nil
}
