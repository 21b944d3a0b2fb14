package seal

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestAMessageThatIsTooYoungWaitsInThePoolAndHoldsUpNoOther(t *testing.T) {
	old := naming(message.AccessList(messageOf(9).Claim()))
	r := newRig(t, time.Hour, old, consumer)
	r.belay.With(func(s *script) { s.Young = []uint64{11} })
	r.wantSealed(old)
	r.belay.With(func(s *script) { s.Young = []uint64{9, 11} })
	r.wantSealed()
	r.belay.With(func(s *script) { s.Young = nil })
	r.wantSealed(old, consumer)
	if r.evictions.Load() != 0 || r.guard.emptied.Load() != 0 {
		t.Errorf("it evicted %d times, and emptied %d blocks", r.evictions.Load(), r.guard.emptied.Load())
	}
}

func TestWhatIsLeftBesideAYoungMessageIsStillChecked(t *testing.T) {
	plain, old := hexutil.Bytes{2, 'u'}, naming(message.AccessList(messageOf(9).Claim()))
	for name, spoil := range map[string]func(*rig){
		"invalid": func(r *rig) { r.belay.With(func(s *script) { s.Answer = invalid }) },
		"withdrawn after the check": func(r *rig) {
			r.before("belay_gate", func(s *script) { s.Notify(); s.Answer = invalid })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour, plain, old, consumer)
			r.belay.With(func(s *script) { s.Young = []uint64{11} })
			spoil(r)
			if r.wantSealed(plain); r.evictions.Load() != 1 {
				t.Errorf("it evicted %d times", r.evictions.Load())
			}
		})
	}
}

func TestAMessageFromABlockInDoubtWaitsInThePoolAndHoldsUpNoOther(t *testing.T) {
	young, old := naming(message.AccessList(messageOf(8).Claim())), naming(message.AccessList(messageOf(9).Claim()))
	r := newRig(t, time.Hour, old, young, consumer)
	r.belay.With(func(s *script) { s.Gate.Doubt = []api.ChainBlock{{ChainID: source, Block: api.Block{Number: 11}}} })
	r.wantSealed(old, young)
	r.belay.With(func(s *script) { s.Young = []uint64{8} })
	r.wantSealed(old)
	r.belay.With(func(s *script) { s.Gate.Doubt, s.Young = nil, nil })
	r.wantSealed(old, young, consumer)
	if r.evictions.Load() != 0 || r.guard.emptied.Load() != 0 {
		t.Errorf("it evicted %d times, and emptied %d blocks", r.evictions.Load(), r.guard.emptied.Load())
	}
}
