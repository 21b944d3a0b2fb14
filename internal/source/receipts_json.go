package source

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rlp"
)

// jsonReceipt is what the receipt root commits to, of a receipt from eth_getBlockReceipts.
type jsonReceipt struct {
	Type              hexutil.Uint64 `json:"type"`
	PostState         hexutil.Bytes  `json:"root"`
	Status            hexutil.Uint64 `json:"status"`
	CumulativeGasUsed hexutil.Uint64 `json:"cumulativeGasUsed"`
	Bloom             hexutil.Bytes  `json:"logsBloom"`
	Logs              []struct {
		Address common.Address `json:"address"`
		Topics  []common.Hash  `json:"topics"`
		Data    hexutil.Bytes  `json:"data"`
	} `json:"logs"`
	// An OP Stack deposit commits to these two only if it has a version.
	DepositNonce   hexutil.Uint64  `json:"depositNonce"`
	DepositVersion *hexutil.Uint64 `json:"depositReceiptVersion"`
}

// encode returns the receipt as the trie holds it. go-ethereum's own encoder
// gives nothing for a transaction type that it doesn't know.
func (r *jsonReceipt) encode() ([]byte, error) {
	const maxType = 0x7f
	if r.Type > maxType {
		return nil, fmt.Errorf("%w: transaction type %v", ErrBadReply, r.Type)
	}
	fields := []any{r.Status, r.CumulativeGasUsed, r.Bloom, r.Logs}
	if len(r.PostState) > 0 {
		fields[0] = r.PostState
	}
	if r.DepositVersion != nil {
		fields = append(fields, r.DepositNonce, r.DepositVersion)
	}
	encoded, err := rlp.EncodeToBytes(fields)
	if r.Type != 0 {
		encoded = append([]byte{byte(r.Type)}, encoded...)
	}
	return encoded, err
}
