package main

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/safety"
)

// The validator remembers, as a reader does, that an operator has chosen nodes which it cannot decrypt.
func TestDoctorTestsNoNodeThatMayHaveBeenReplaced(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	cfg := load(t, path)
	var agreed safety.Settings
	for _, chain := range cfg.Network.All() {
		agreed = agreed.WithNodes(safety.ChainNodes{ID: chain.ID, Encrypted: []byte("secret"), Chosen: true})
	}
	must(t, notes.Of(cfg).Settings()[0].Replace(map[string]any{"network": common.Hash{1}, "settings": agreed}))
	outcome{0, "nodes they are not tested"}.of(t, "doctor", "--config", path)
}
