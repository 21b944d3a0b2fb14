package seal

import (
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/agent/engine"
)

// plainTransactions returns those of a block's transactions, after the forced ones, that can stay when its messages
// go. Once one goes, so do its sender's later ones, whose nonces would be too high.
func plainTransactions(envelope json.RawMessage, forced int) (plain []hexutil.Bytes) {
	payload, err := engine.ParsePayload(envelope)
	if err != nil {
		return nil
	}
	leftOut := map[common.Address]bool{}
	for _, encoded := range payload.Transactions[min(forced, len(payload.Transactions)):] {
		claims, err := claimsOf([]hexutil.Bytes{encoded})
		hasBlobs := len(encoded) > 0 && encoded[0] == types.BlobTxType // They are not in the block, to build it again.
		if err != nil || len(claims) > 0 || hasBlobs {
			leftOut[senderOf(encoded)] = true
		} else if len(leftOut) == 0 || !leftOut[senderOf(encoded)] {
			plain = append(plain, encoded)
		}
	}
	return plain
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
