package engine

import (
	"bytes"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/message"
)

// ClaimsOf returns the messages that some transactions may consume. The inbox lets a transaction consume only those
// in its access list, and a deposit has no such list.
func ClaimsOf(transactions []hexutil.Bytes) (claims []message.Claim, err error) {
	for _, encoded := range transactions {
		if IsDeposit(encoded) || !bytes.Contains(encoded, message.Inbox[:]) {
			continue
		}
		var transaction types.Transaction
		if err := transaction.UnmarshalBinary(encoded); err != nil {
			return nil, fmt.Errorf("a transaction names the inbox, and cannot be read: %w", err)
		}
		var entries []common.Hash
		for _, tuple := range transaction.AccessList() {
			if tuple.Address == message.Inbox {
				entries = append(entries, tuple.StorageKeys...)
			}
		}
		if claims, err = message.AppendClaims(claims, entries); err != nil {
			return nil, fmt.Errorf("transaction %v: %w", transaction.Hash(), err)
		}
	}
	return claims, nil
}
