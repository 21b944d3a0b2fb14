package ethrpc

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

// A fork may add a field to the header. Its JSON then cannot be hashed, as nothing says where the field goes.
// The raw header needs no field's name: forks only append, so what Belay needs stays in its place.

// UnknownField says why a node's headers cannot be verified, and UnknownFieldAdvice what ends that.
const (
	UnknownField       = "its headers have a field that this release of Belay does not know, as after a fork, or are false"
	UnknownFieldAdvice = "turn on the node's debug_getRawHeader, or upgrade Belay"
)

var errUnknownField = fmt.Errorf("%w: %s; %s", ErrBadReply, UnknownField, UnknownFieldAdvice)

// unhashable is the error of a header whose known fields do not give its hash.
type unhashable struct {
	number       *big.Int
	got, claimed common.Hash
}

func (u *unhashable) Error() string {
	return fmt.Sprintf("header %d hashes to %v, not %v", u.number, u.got, u.claimed)
}

func rawHeaderRequest(hash common.Hash) (method, params string) {
	return "debug_getRawHeader", `["` + hash.Hex() + `"]`
}

// orRaw takes the outcome of decoding a header. If its fields did not give its hash, it reads the header raw instead.
func (c *conn) orRaw(read *verified, decodeErr error) error {
	claim, is := errors.AsType[*unhashable](decodeErr)
	if !is {
		return decodeErr
	}
	var raw hexutil.Bytes
	method, params := rawHeaderRequest(claim.claimed)
	switch err := c.call(&raw, method, params); {
	case errors.Is(err, ErrThrottled), err != nil && !Answered(err):
		return err
	case err != nil:
		return fmt.Errorf("%w: %w, and the raw one: %v", errUnknownField, claim, err) //nolint:errorlint // The block is not missing.
	case crypto.Keccak256Hash(raw) != claim.claimed:
		return fmt.Errorf("%w: %w", errUnknownField, claim)
	}
	return read.setRaw(raw)
}

// setRaw takes a header from its RLP.
func (v *verified) setRaw(raw []byte) error {
	var h struct {
		Parent, Uncles                        common.Hash
		Coinbase                              common.Address
		StateRoot, TxRoot, ReceiptRoot        common.Hash
		Bloom                                 types.Bloom
		Difficulty, Number, GasLimit, GasUsed *big.Int
		Time                                  uint64
		Rest                                  []rlp.RawValue `rlp:"tail"`
	}
	if len(raw) > maxHeaderBytes/2 { // In JSON a byte takes two digits.
		return fmt.Errorf("%w: the header is too large", ErrBadReply)
	}
	err := rlp.DecodeBytes(raw, &h)
	if err == nil {
		err = v.set(raw, crypto.Keccak256Hash(raw), h.Number, h.Time, h.Parent, h.ReceiptRoot, h.Bloom)
	}
	if err != nil {
		return fmt.Errorf("%w: the raw header: %w", ErrBadReply, err)
	}
	return nil
}
