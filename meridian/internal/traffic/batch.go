package traffic

import "github.com/ethereum/go-ethereum/common"

// Batch is a run of one chain's blocks, as posted on settlement.
type Batch struct {
	Chain       int           `json:"chain"`
	FirstNumber uint64        `json:"firstNumber"`
	ParentHash  common.Hash   `json:"parentHash"`
	BlockHashes []common.Hash `json:"blockHashes"`
}
