package validator

import (
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/openfiles"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// spareFiles must be left, or the validator counts as out of open files. Some are always just being closed.
const spareFiles = 16

// withOpenFiles returns a source of troubles that also has the one of open files.
func (v *Validator) withOpenFiles(others func() []api.Trouble) func() []api.Trouble {
	var ranOut time.Time
	return func() []api.Trouble {
		if !openfiles.CanOpen(spareFiles) {
			ranOut = time.Now()
		}
		f := v.following.Load()
		files := diagnosis.OpenFiles{Limit: openfiles.Limit(), Chains: len(f.Chains()), RanOut: ranOut}
		files.Nodes = len(f.SettlementRPC.Nodes().Nodes)
		for _, chain := range f.Chains() {
			nodes := chain.RPC.Nodes()
			files.Nodes += len(nodes.Nodes) + len(nodes.Safe)
		}
		return files.Troubles(time.Now(), others())
	}
}
