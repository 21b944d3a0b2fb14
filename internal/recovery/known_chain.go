package recovery

import (
	"fmt"
	"reflect"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// knownChain is all that a chain must come back with after a restore, if its finalized answers are to stay the same.
type knownChain struct {
	api.AnchoredChain
	// Terms is nil in a note from 659892ff or before, until this release has run beside that note.
	Terms *terms `json:"terms,omitempty"`
}

// terms are the settings by which a chain's blocks are judged.
type terms struct {
	Derived    bool   `json:"derived"`
	Activation uint64 `json:"activation"`
}

func termsOf(spec safety.ChainSpec) terms { return terms{spec.Derived, spec.Activation} }

// allow reports whether a chain would be judged as it was. A derived one's activation is its rollup nodes' to say.
func (t terms) allow(spec safety.ChainSpec) bool {
	return t.Derived == spec.Derived && (t.Derived || t.Activation == spec.Activation)
}

func (t terms) String() string {
	kind := "not derived"
	if t.Derived {
		kind = "derived"
	}
	if t.Activation == 0 {
		return kind + ", with no activation"
	}
	return fmt.Sprintf("%s, with the activation %d", kind, t.Activation)
}

func anchored(spec safety.ChainSpec) knownChain {
	return knownChain{Terms: new(termsOf(spec)), AnchoredChain: api.AnchoredChain{
		ChainID: spec.ID, Anchor: spec.Anchor, AnchorTimestamp: hexutil.Uint64(spec.AnchorTime), Voided: spec.Voided,
	}}
}

// config returns the chain with no nodes.
func (c knownChain) config() config.Chain {
	anchor := config.Anchor{Number: c.Anchor.Number, Hash: c.Anchor.Hash, Timestamp: uint64(c.AnchorTimestamp)}
	chain := config.Chain{ID: c.ChainID, Anchor: anchor, Voided: c.Voided}
	if c.Terms != nil {
		chain.Derived, chain.Activation = c.Terms.Derived, c.Terms.Activation
	}
	return chain
}

func sameAnchor(a, b knownChain) bool {
	return a.ChainID == b.ChainID && a.Anchor == b.Anchor && a.AnchorTimestamp == b.AnchorTimestamp
}

func sameNote(a, b knownChain) bool { return sameAnchor(a, b) && reflect.DeepEqual(a.Terms, b.Terms) }

func (c knownChain) isOf(other knownChain) bool { return c.ChainID == other.ChainID }

// allows reports whether a chain would be as it is known to have been.
func (c knownChain) allows(spec safety.ChainSpec) bool {
	return sameAnchor(c, anchored(spec)) && (c.Terms == nil || c.Terms.allow(spec))
}

func findKnown(chains []knownChain, id message.ChainID) (_ knownChain, found bool) {
	for _, c := range chains {
		if c.ChainID == id {
			return c, true
		}
	}
	return knownChain{}, false
}
