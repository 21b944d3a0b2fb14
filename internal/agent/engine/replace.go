package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/meridian-network/belay/api"
)

const depositType = 0x7e

// From Holocene on, a header's extra data has the fee parameters that its attributes gave.
//
//	version (1) | eip1559Params (8) | minBaseFee (8, from Jovian on)
const holoceneExtraBytes, jovianExtraBytes = 9, 17

// ErrIrreplaceable is wrapped by the error for a block that has no replacement, however often that is tried.
var ErrIrreplaceable = errors.New("it cannot be replaced")

// IsDeposit reports whether an encoded transaction is one of the OP Stack's deposits.
func IsDeposit(transaction hexutil.Bytes) bool {
	return len(transaction) > 0 && transaction[0] == depositType
}

// Replacement returns the recipe of the block that takes an invalid one's place, on top of another. On the OP Stack
// that is the block which its own rules prescribe: the same one, with only its deposits. It changes nothing.
func (n *Node) Replacement(ctx context.Context, replaced, on *Header) (Recipe, error) {
	// A posted block that the chain is sent back to may be later than the one that it leaves, and of a later fork.
	newer := replaced
	if on.Timestamp >= replaced.Timestamp {
		newer = on
	}
	version, err := newer.version()
	if err == nil {
		err = n.serves(ctx, version)
	}
	if err != nil {
		return Recipe{}, err
	}
	recipe := Recipe{Choice: Forkchoice{Head: on.Hash}, Attributes: Attributes{}, Version: version}
	if recipe.Choice.Safe, err = n.safeWithout(ctx, replaced); err != nil {
		return Recipe{}, err
	}
	if version >= amsterdam {
		slot := *newer.SlotNumber
		if newer == on {
			slot++
		}
		recipe.Attributes.set("slotNumber", slot)
		recipe.Attributes.set("targetGasLimit", replaced.GasLimit)
	}
	recipe.Attributes.set("timestamp", max(replaced.Timestamp, on.Timestamp+1))
	recipe.Attributes.set("prevRandao", replaced.MixHash)
	recipe.Attributes.set("suggestedFeeRecipient", replaced.Miner)
	recipe.Attributes.set("withdrawals", []any{})
	recipe.Attributes.set("parentBeaconBlockRoot", replaced.ParentBeaconBlockRoot)
	if n.geth != nil {
		recipe.ExtraData = replaced.Hash[:] // So the hash is new, even if the block was empty already.
		recipe.GasLimit = nearestGasLimit(replaced.GasLimit, on)
		return recipe, nil
	}
	if replaced.ParentHash != on.Hash {
		return Recipe{}, fmt.Errorf("%w, as only derivation can bring the chain back to %v", ErrIrreplaceable, on.Block())
	}
	return recipe, n.addOPStackAttributes(ctx, recipe.Attributes, replaced)
}

// safeWithout returns the safe block once another is replaced, or zero if that stays where it is.
// The node must not go on calling a block safe that it has left. Only a chain with an inbox leaves one.
func (n *Node) safeWithout(ctx context.Context, replaced *Header) (common.Hash, error) {
	finalized, err := n.Tagged(ctx, "finalized")
	if err != nil {
		return common.Hash{}, err
	}
	if finalized.Number >= uint64(replaced.Number) {
		return common.Hash{}, fmt.Errorf("%w, as the node has finalized it", ErrIrreplaceable)
	}
	safe, err := n.Tagged(ctx, "safe")
	if safe.Number >= uint64(replaced.Number) {
		return replaced.ParentHash, nil
	}
	return common.Hash{}, err
}

// nearestGasLimit returns the wanted limit, or the nearest that a child of a block may have.
func nearestGasLimit(wanted hexutil.Uint64, parent *Header) hexutil.Uint64 {
	step := parent.GasLimit/hexutil.Uint64(params.GasLimitBoundDivisor) - 1
	return min(max(wanted, parent.GasLimit-step), parent.GasLimit+step)
}

// Transactions returns all of a block's transactions, encoded.
func (n *Node) Transactions(ctx context.Context, block api.Block) ([]hexutil.Bytes, error) {
	var bodies []*struct{ Transactions []hexutil.Bytes }
	if err := n.Ask(ctx, &bodies, "engine_getPayloadBodiesByHashV1", []common.Hash{block.Hash}); err != nil {
		return nil, err
	}
	if len(bodies) != 1 || bodies[0] == nil {
		return nil, fmt.Errorf("the node does not serve the transactions of %v", block)
	}
	return bodies[0].Transactions, nil
}

func (n *Node) addOPStackAttributes(ctx context.Context, attributes Attributes, replaced *Header) error {
	all, err := n.Transactions(ctx, replaced.Block())
	if err != nil {
		return err
	}
	deposits := slices.DeleteFunc(slices.Clone(all), func(tx hexutil.Bytes) bool { return !IsDeposit(tx) })
	if len(deposits) == len(all) {
		return fmt.Errorf("%w, as it has only deposits, and so would be built again", ErrIrreplaceable)
	}
	attributes.set("transactions", deposits)
	attributes.set("gasLimit", replaced.GasLimit)
	if extra := replaced.ExtraData; len(extra) >= holoceneExtraBytes {
		attributes.set("eip1559Params", extra[1:holoceneExtraBytes])
	}
	if extra := replaced.ExtraData; len(extra) >= jovianExtraBytes {
		attributes.set("minBaseFee", binary.BigEndian.Uint64(extra[holoceneExtraBytes:]))
	}
	return nil
}
