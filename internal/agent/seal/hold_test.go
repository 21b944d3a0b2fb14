package seal

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
)

// doubt has the gate warn of one of the chain's own blocks. then happens as it is asked a second time.
// It returns a count of the questions.
func (r *rig) doubt(block api.Block, then func(*script)) (asked func() int) {
	count := 0
	r.belay.With(func(s *script) { s.Gate.Doubt = []api.ChainBlock{{ChainID: chain, Block: block}} })
	r.before("belay_gate", func(s *script) {
		if count++; count == 2 {
			then(s)
		}
	})
	return func() (n int) {
		r.belay.With(func(*script) { n = count })
		return n
	}
}

// sealOnTime seals a block that is not overdue, and returns how many transactions it has from the pool.
func (r *rig) sealOnTime() (pooled int, err error) {
	block, err := r.sequencer.Seal(uint64(time.Now().Add(time.Hour).Unix()))
	return len(block.Transactions) - 1, err
}

func TestABlockWaitsForTheFateOfItsBranch(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*script)
		pooled int
	}{
		"the doubt ends":           {func(s *script) { s.Gate.Doubt = nil }, 1},
		"the doubt lasts":          {func(*script) {}, 1},
		"its message is withdrawn": {func(s *script) { s.Notify(); s.Gate.Doubt, s.Answer = nil, invalid }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, time.Hour, consumer)
			asked := r.doubt(r.wantSealed(consumer), c.then)
			if pooled, err := r.sealOnTime(); err != nil || pooled != c.pooled || asked() < 2 {
				t.Errorf("the block has %d from the pool, after %d questions: %v", pooled, asked(), err)
			}
		})
	}
}

func TestABlockWhoseParentGoesWhileItWaitsIsBegunAnew(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	r.doubt(r.wantSealed(consumer), func(*script) { r.execution.FallBack(0) })
	if _, err := r.sealOnTime(); err == nil || r.execution.Head().Number != 0 {
		t.Errorf("the sequencer got %v, and the head is %v", err, r.execution.Head().Block())
	}
}

func TestOnlyABlockThatIsOnTheDoubtedBranchAndNotOverdueWaits(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	parent, left := r.wantSealed(consumer), api.Block{Number: 1, Hash: common.Hash{1}}
	now := uint64(time.Now().Unix())
	for doubted, timestamp := range map[api.Block]uint64{left: now + 3600, parent: now - 2} {
		block := checkedBlock{timestamp: timestamp}
		block.pass.Doubt = []api.ChainBlock{{ChainID: chain, Block: doubted}}
		if r.guard.sealed.Add(block.Hash, block); r.guard.holdForBranch(t.Context(), block.Hash) {
			t.Errorf("it was held for %v", doubted)
		}
	}
}
