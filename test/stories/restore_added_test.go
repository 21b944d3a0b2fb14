package stories

import (
	"path/filepath"
	"testing"
)

// A was added after the backup, and its node is dead. Without A the restored cluster would make B1 invalid, so the restore must add it unasked.
func TestARestoreAddsAChainThatItIsToldToSkip(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	all, backup := v.config.Network.Chains, filepath.Join(t.TempDir(), "backup")
	v.config.Network.Chains = all[1:]
	a1 := n.A.Add(hello)
	n.S.Finalize(n.S.Add(post(a1)))
	v.start()
	waitFor(t, "A1's batch to be passed", func() bool {
		final := v.status().Settlement.Finalized
		return final != nil && *final == n.S.Head().Block
	})
	v.saveBackup(backup)
	b1 := n.B.Add(consume(a1.Message(0)))
	n.S.Finalize(n.S.Add(post(b1)))

	v.config.Network.Chains = all
	v.writeConfig()
	v.restoreWithoutA(backup)
	v.endpoints[n.A].Heal()
	v.shows("finalized", a1, b1)
}
