package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

// Each fork has its own versions of the Engine API's methods. Here the version of engine_getPayload names the fork.
const cancun, prague, osaka, amsterdam = 3, 4, 5, 6

// codeUnsupportedFork is the Engine API's error for a version of a method that does not fit the block's fork.
const codeUnsupportedFork = -38005

var errUnknownFork = fmt.Errorf("%w, as it is of a fork that this agent does not know; upgrade the agent", ErrIrreplaceable)

func forkchoiceMethod(version int) string {
	if version >= amsterdam {
		return "engine_forkchoiceUpdatedV4"
	}
	return "engine_forkchoiceUpdatedV3"
}

func newPayloadMethod(version int) string {
	switch {
	case version >= amsterdam:
		return "engine_newPayloadV5"
	case version >= prague:
		return "engine_newPayloadV4"
	}
	return "engine_newPayloadV3"
}

func wantsAnotherVersion(err error) bool {
	refusal, refused := errors.AsType[rpc.Error](err)
	return refused && refusal.ErrorCode() == codeUnsupportedFork
}

// UnmarshalJSON also notes whether the fields that go-ethereum knows give the header's hash.
// A fork that adds a field usually adds an attribute too, without which the node builds nothing.
func (h *Header) UnmarshalJSON(text []byte) error {
	type plain Header
	if err := json.Unmarshal(text, (*plain)(h)); err != nil {
		return err
	}
	var whole types.Header
	h.understood = whole.UnmarshalJSON(text) == nil && whole.Hash() == h.Hash
	return nil
}

// version returns the first that may fit a block. Osaka's headers look like Prague's.
func (h *Header) version() (int, error) {
	switch {
	case !h.understood:
		return 0, errUnknownFork
	case h.SlotNumber != nil:
		return amsterdam, nil
	case h.RequestsHash != nil:
		return prague, nil
	case h.ParentBeaconBlockRoot != nil:
		return cancun, nil
	}
	return 0, fmt.Errorf("%w, as it is from before Ecotone or Cancun", ErrIrreplaceable)
}

// serves fails unless the node has the methods of a fork.
func (n *Node) serves(ctx context.Context, version int) error {
	needed := []string{forkchoiceMethod(version), newPayloadMethod(version)}
	var served []string
	if err := n.Ask(ctx, &served, "engine_exchangeCapabilities", needed); err != nil {
		return err
	}
	for _, method := range needed {
		if !slices.Contains(served, method) {
			return fmt.Errorf("%w, as the node does not serve %s", ErrIrreplaceable, method)
		}
	}
	return nil
}

// CanRebuild fails unless the agent knows the fork of the node's head. It returns the method that takes such blocks.
func (n *Node) CanRebuild(ctx context.Context) (method string, err error) {
	var head Header
	if err := n.Ask(ctx, &head, "eth_getBlockByNumber", "latest", false); err != nil {
		return "", err
	}
	version, err := head.version()
	if err == nil {
		err = n.serves(ctx, version)
	}
	if err != nil {
		return "", fmt.Errorf("if block %v were invalid: %w", head.Block(), err)
	}
	return newPayloadMethod(version), nil
}
