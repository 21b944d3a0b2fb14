package rpc

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/jsonerror"
)

// A field that is ignored changes what a call does: without its dryRun a void is real, and without its chainID a halt
// stops every chain. So an object may have only the fields that its method knows, each once, and in the right case.
func strictly(chains *chainReader) json.Options {
	return json.JoinOptions(
		json.RejectUnknownMembers(true),
		jsontext.AllowInvalidUTF8(true), // A stray byte in its reason must not hold up a halt.
		json.WithUnmarshalers(json.JoinUnmarshalers(
			json.UnmarshalFromFunc(wholeBlock), json.UnmarshalFromFunc(chains.read),
		)),
	)
}

// onlyIDs is for what may list thousands of chains, as each name takes a search.
var onlyIDs = newChainReader(nil)

// decodeObject reads an object strictly, and takes no chain's name.
func decodeObject(text []byte, target any) error { return decodeWith(onlyIDs.options, text, target) }

// decodeWith's error names the field at fault.
func decodeWith(options json.Options, text []byte, target any) error {
	err := json.Unmarshal(text, target, options)
	if wrong, ok := errors.AsType[*jsontext.SyntacticError](err); ok && errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("field %.100q is given twice", fieldAt(wrong.JSONPointer))
	}
	wrong, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.100q", fieldAt(wrong.JSONPointer))
	case wrong.Err == nil:
		wrong.Err = errors.New("the value has the wrong type: give " + jsonerror.Wanted(wrong.GoType))
	}
	if wrong.JSONPointer == "" {
		return wrong.Err
	}
	return fmt.Errorf("field %.100q: %w", fieldAt(wrong.JSONPointer), wrong.Err)
}

// fieldAt names a field by its path, such as links/0/block.
func fieldAt(path jsontext.Pointer) string { return strings.TrimPrefix(string(path), "/") }

func wholeBlock(decoder *jsontext.Decoder, block *api.Block) error {
	var fields struct {
		Number *hexutil.Uint64 `json:"number"`
		Hash   *common.Hash    `json:"hash"`
	}
	if err := json.UnmarshalDecode(decoder, &fields); err != nil {
		return err
	}
	if fields.Number == nil || fields.Hash == nil {
		return errors.New("a block needs a number and a hash")
	}
	*block = api.Block{Number: uint64(*fields.Number), Hash: *fields.Hash}
	return nil
}

// checkEnvelope refuses a call that has a field beside its params, where the method would never see it.
func checkEnvelope(text []byte) *api.Error {
	var envelope struct {
		JSONRPC jsontext.Value `json:"jsonrpc"`
		ID      jsontext.Value `json:"id"`
		Method  jsontext.Value `json:"method"`
		Params  jsontext.Value `json:"params"`
	}
	if err := decodeObject(text, &envelope); err != nil {
		return malformed("the call: %v", err)
	}
	return nil
}
