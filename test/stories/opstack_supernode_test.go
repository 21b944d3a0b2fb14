package stories

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

func TestOPStack_AMonitorReadsHeadsAndHashesAsFromASupernode(t *testing.T) {
	n, v := alone(t)
	a := grow(n.A, 2)
	n.S.Add(post(a[0]))
	b1 := n.B.Add(consume(forged(a[0].Message(0))))
	v.shows("cross-safe", a[0])
	v.shows("invalid", b1)
	head := a[1].Last()
	v.shows("cross-unsafe", head)
	call := func(result any, method string, params ...any) {
		succeeds(t, method, func() error { return v.admin.Call(t.Context(), result, method, params...) })
	}

	var beat hexutil.Bytes
	if call(&beat, "heartbeat_check"); len(beat) != 4 {
		t.Errorf("the heartbeat is %v", beat)
	}
	var status struct {
		Chains map[string]map[string]struct{ Hash, ParentHash common.Hash }
	}
	call(&status, "supernode_syncStatus")
	if heads := status.Chains["1"]; heads["safe_l2"].Hash != a[0].Hash || heads["unsafe_l2"].Hash != head.Hash {
		t.Errorf("A's heads are %v", heads)
	}
	if heads := status.Chains["1"]; heads["safe_l2"].ParentHash != a[0].Parent.Hash || heads["unsafe_l2"].ParentHash != head.Parent.Hash {
		t.Errorf("A's heads have the wrong parents: %v", heads)
	}
	var hash common.Hash
	if call(&hash, "interop_getBlockHashByNumber", "1", "0x1"); hash != a[0].Hash {
		t.Errorf("A1 has the hash %v", hash)
	}
	if err := v.admin.Call(t.Context(), &hash, "interop_getBlockHashByNumber", "2", "0x1"); err == nil {
		t.Errorf("the invalid B1 has the hash %v", hash)
	}
}
