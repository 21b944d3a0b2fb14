package rpc

import (
	"errors"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// chainReader reads the chains in a call's parameters, each by its ID or its name.
type chainReader struct {
	// names is nil if only IDs are taken.
	names func() []api.ChainName
	// options decode strictly, with this reader.
	options json.Options
}

func newChainReader(names func() []api.ChainName) *chainReader {
	r := &chainReader{names: names}
	r.options = strictly(r)
	return r
}

// read refuses the chain ID 0, which a method would take for a field that was left out.
func (r *chainReader) read(decoder *jsontext.Decoder, chain *message.ChainID) (err error) {
	var text *string
	if err := json.UnmarshalDecode(decoder, &text); err != nil || text == nil {
		return err
	}
	*chain, err = message.ParseChainID(*text)
	if err != nil && r.names != nil {
		// A number that is mistyped keeps its own error.
		if named, unknown := api.FindChain(r.names(), *text); unknown == nil || !strings.HasPrefix(*text, "0x") {
			*chain, err = named, unknown
		}
	}
	if err == nil && *chain == (message.ChainID{}) {
		return errors.New("no chain has the ID 0")
	}
	return err
}

// isChain reports whether a parameter's target is one chain, which may be optional.
func isChain(target any) bool {
	switch target.(type) {
	case *message.ChainID, **message.ChainID:
		return true
	}
	return false
}
