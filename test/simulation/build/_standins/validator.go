package validator

import (
	"context"
	"fmt"
	"net"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/retention"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/simulation/sched"
)

func doorOptions(*config.Config) (rpc.Options, error) {
	return rpc.Options{}, nil
}

func listen(_ machine.Machine, addresses ...string) ([]net.Listener, error) {
	return make([]net.Listener, len(addresses)), nil
}

func closeAll([]net.Listener) {}

// The file is read twice before it counts.
func (v *Validator) keepRereading(ctx context.Context) {
	for sleep.For(ctx, 2*rereadPace) {
		v.log.Configure(sched.Host[interface{ ConfiguredVoters() []config.Voter }]().ConfiguredVoters())
	}
}

// Diverge spoils the state, as a flipped bit would.
func (v *Validator) Diverge() {
	extra := safety.Encode(&safety.IssueKey{Name: "spoiled", Hash: common.Hash{1}})
	v.replica.Apply([]raftlog.Entry{{Index: v.replica.Load().Index, Data: extra}})
}

// SuccessorsTakeover returns the log that a restore of this cluster would print, just after settlement had a head.
func (v *Validator) SuccessorsTakeover(head api.Block) []byte {
	head.Number++
	saved := v.replica.Load().State
	restored, err := saved.Apply(&safety.Restored{NoticeBase: raftlog.Beyond(saved.LatestNotice())})
	if err != nil {
		return nil
	}
	return restored.WithTakeover(safety.PublicKeyOf(v.takeover.Key), head, false).SignTakeover(v.takeover.Key)
}

// Foresee names the kind of a record, and says what it would do now. Faults are aimed by it, and nothing is judged by it.
func (v *Validator) Foresee(data []byte) (kind string, makesNotice, movesSettlement bool) {
	record, err := safety.Decode(data)
	before := v.replica.Load().State
	if err != nil || before.Network() == nil {
		return "", false, false
	}
	if kind = fmt.Sprintf("%T", record); kind == "*safety.Dated" {
		kind = fmt.Sprintf("%T", record.(*safety.Dated).Record)
	}
	after, err := before.Apply(record)
	if err != nil {
		return kind, false, false
	}
	oldHead, _, _ := before.SettlementHeads()
	newHead, _, _ := after.SettlementHeads()
	return kind, after.LatestNotice() > before.LatestNotice(), newHead != oldHead
}

// Nobody edits a chain's nodes.
func (v *Validator) rereadFirst() {}

// Archive proposes the digest of a chain's first object, as if it had written that.
func (v *Validator) Archive(ctx context.Context, chain message.ChainID) error {
	return retention.AgreedDigests{Replica: v.replica}.Replace(ctx, chain, 0, common.Hash{}, common.Hash{1})
}

// HasArchived reports whether that digest is agreed.
func (v *Validator) HasArchived(chain message.ChainID) bool {
	return v.replica.Load().ArchivedDigest(chain, 0) == common.Hash{1}
}

// No promise rests on the record of transfers, and its store needs real files.
func (v *Validator) keepTransfers(context.Context) {}
