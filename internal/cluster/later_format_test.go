package cluster

import (
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A later version adds a kind of record, or an optional field. A replica that cannot read the record must stop there.
func TestReplicaStopsAtALaterVersionsRecord(t *testing.T) {
	halt := safety.Encode(&safety.Halt{Key: "first", After: 1})
	var fields []rlp.RawValue
	if err := rlp.DecodeBytes(halt[1:], &fields); err != nil {
		t.Fatal(err)
	}
	longer, _ := rlp.EncodeToBytes(append(fields, rlp.RawValue{1}))

	for name, record := range map[string][]byte{
		"control: a plain halt":      halt,
		"a halt with one more field": append([]byte{halt[0]}, longer...),
		"a halt of a new kind":       append([]byte{200}, halt[1:]...),
	} {
		t.Run(name, func(t *testing.T) {
			r := NewReplica(nil, quiet, nil)
			r.stop = func() {}
			network := &safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainID{1}}}}
			r.Apply([]raftlog.Entry{{Index: 1, Data: safety.Encode(network)}})
			r.Apply([]raftlog.Entry{{Index: 2, Data: record}})
			if s := r.Load(); s.Index == 2 && len(s.HaltsInForce()) == 0 {
				t.Error("it has published index 2, without that record's halt")
			}
		})
	}
}
