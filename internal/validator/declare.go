package validator

import (
	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// DeclareLinks takes what a chain's sequencer says that its new block consumes from.
func (v *Validator) DeclareLinks(chain message.ChainID, declared api.Declaration) {
	f, state := v.following.Load(), v.replica.Load().State
	i, known := state.IndexOf(chain)
	if f == nil || !known {
		return
	}
	d := &safety.Declaration{Chain: uint32(i), Block: declared.Block, Messages: uint64(declared.Messages)}
	linked := map[int]bool{}
	for _, link := range declared.Links {
		if source, known := state.IndexOf(link.ChainID); known && !linked[source] {
			linked[source], d.Links = true, append(d.Links, safety.Link{Chain: uint32(source), Block: link.Block})
		}
	}
	f.digester.Declare(d)
}
