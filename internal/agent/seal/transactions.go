package seal

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/agent/engine"
)

// refundsType is that of the transaction with which a block may end, from Lagoon on. It refunds gas to the others by
// their indexes, which change when any of them goes.
const refundsType = 0x7d

// isPlain reports whether a transaction surely consumes no message.
func isPlain(transaction hexutil.Bytes) bool {
	claims, err := engine.ClaimsOf([]hexutil.Bytes{transaction})
	return err == nil && len(claims) == 0
}

// without returns the transactions that can stay when some go. Once one goes, so do its sender's later ones, whose
// nonces would be too high. It also returns those senders.
func without(
	transactions []hexutil.Bytes, goes func(k int) bool,
) (staying []hexutil.Bytes, leftOut map[common.Address]bool) {
	leftOut = map[common.Address]bool{}
	for k, encoded := range transactions {
		if len(encoded) > 0 && encoded[0] == refundsType {
			continue
		}
		hasBlobs := len(encoded) > 0 && encoded[0] == types.BlobTxType // They are not in the block, to build it again.
		if hasBlobs || goes(k) {
			leftOut[senderOf(encoded)] = true
		} else if len(leftOut) == 0 || !leftOut[senderOf(encoded)] {
			staying = append(staying, encoded)
		}
	}
	return staying, leftOut
}

// senderOf returns the zero address for a transaction that cannot be read.
func senderOf(encoded hexutil.Bytes) (sender common.Address) {
	var transaction types.Transaction
	if transaction.UnmarshalBinary(encoded) != nil {
		return sender
	}
	var signer types.Signer = types.HomesteadSigner{}
	if id := transaction.ChainId(); id.Sign() > 0 {
		signer = types.LatestSignerForChainID(id)
	}
	sender, _ = types.Sender(signer, &transaction)
	return sender
}

// gasOf returns a transaction's limit, or zero if it cannot be read.
func gasOf(encoded hexutil.Bytes) uint64 {
	var transaction types.Transaction
	if transaction.UnmarshalBinary(encoded) != nil {
		return 0
	}
	return transaction.Gas()
}
