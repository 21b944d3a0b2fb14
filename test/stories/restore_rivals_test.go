package stories

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
)

// B1 fell with A1, whose log has reappeared. Its rival and C1 were finalized. The restore sees none of that, as settlement's node is behind.
func TestNoAbandonChoosesBetweenRivalsThatARestoreMissed(t *testing.T) {
	n, v := alone(t)
	backup, atBackup := filepath.Join(t.TempDir(), "backup"), n.S.Head()
	v.saveBackup(backup)
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.shows("cross-unsafe", b1)
	a1 = n.A.Move(a1.Parent.Child(hello))
	v.shows("invalid", b1)
	rebuilt := n.B.Move(b1.Parent.Child(emit("rebuilt")))
	c1 := n.C.Add(consume(rebuilt.Message(0)))
	n.S.Finalize(n.S.Add(post(a1), post(rebuilt), post(c1)))
	v.shows("finalized", rebuilt, c1)

	v.stop()
	v.endpoints[n.S].Lag(atBackup)
	v.restoreFrom(backup)
	v.endpoints[n.S].Lag(nil)
	v.start().confirm()
	v.shows("finalized", a1)
	_, err := v.admin.AbandonChain(t.Context(), api.AbandonRequest{ChainID: n.B.ID, Force: true, Reason: "a story"})
	must(t, err)
	if !slices.ContainsFunc(v.status().Diagnosis, func(t api.Trouble) bool { return strings.Contains(t.Text, rebuilt.Hash.Hex()) }) {
		t.Fatalf("the operator is not asked which block fell: %+v", v.status().Diagnosis)
	}
	_, err = v.admin.VoidBlock(t.Context(), api.VoidRequest{ChainID: n.B.ID, Hash: b1.Hash, Reason: "a story"})
	must(t, err)
	v.neverShowsLess(rebuilt, c1)
}
