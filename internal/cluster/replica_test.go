package cluster

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// onlooker notes the index that a replica has published, as each change is observed.
type onlooker struct {
	Observer
	replica   *Replica
	published []uint64
}

func (o *onlooker) Observe(_, _ *safety.State) {
	o.published = append(o.published, o.replica.Load().Index)
}

// The replica has no log, so to append a seal for a notice that has one would panic.
func TestANoticeOrAHaltIsPublishedBeforeTheRestOfItsBatchIsApplied(t *testing.T) {
	head := func(number uint64) *safety.Head {
		return &safety.Head{Base: api.Block{Number: number - 1, Hash: common.Hash{byte(number - 1)}}, Headers: []safety.Header{{Hash: common.Hash{byte(number)}, Time: number}}}
	}
	opening, dropped := safety.NewRestarted(1, nil), api.Block{Number: 1, Hash: common.Hash{1}}
	opening.Rules = safety.Rules2
	records := []safety.Record{
		opening, &safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainID{1}}}}, head(1),
		&safety.Announce{First: dropped, Last: dropped, Number: 1, Unsent: true},
	}
	state := new(safety.State)
	for _, record := range records {
		state, _ = state.Apply(record)
	}
	key := func(name string) safety.Record { return &safety.IssueKey{Name: name, Hash: common.Hash{name[0]}} }
	records = append(records, &safety.Seal{Notice: 1, Sum: state.Fingerprint()}, key("a"), &safety.Halt{Key: "drill"}, key("b"))
	var entries []raftlog.Entry
	for k, record := range records {
		entries = append(entries, raftlog.Entry{Index: uint64(k + 1), Data: safety.Encode(record)})
	}
	seen := new(onlooker)
	seen.replica = NewReplica(nil, quiet, seen)
	seen.replica.Apply(entries)
	// The announcement is observed at its seal, and only what came before it is published until then.
	if want := []uint64{0, 0, 0, 3, 5, 5, 7}; !slices.Equal(seen.published, want) || seen.replica.Notice.Load().Index != 5 {
		t.Errorf("it had published %v, and not %v; the notice is %+v", seen.published, want, seen.replica.Notice.Load())
	}
}
