package seal

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/known"
	"github.com/meridian-network/belay/test/optest"
)

// The block has passed, and something happens before the sequencer makes it the head.
func TestABlocksPassLapsesAfterABlockTime(t *testing.T) {
	halt := func(r *rig, _ api.Block) { r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{{}} }) }
	for lapse, forget := range map[string]func(*Guard, api.Block){
		"time passes": func(g *Guard, b api.Block) {
			block, _ := g.sealed.Get(b.Hash)
			block.pass.RequestedAt = block.pass.RequestedAt.Add(-g.blockTime)
			g.sealed.Add(b.Hash, block)
		},
		"the agent restarts": func(g *Guard, _ api.Block) { g.sealed.Purge(); g.parents.Purge() },
	} {
		for name, c := range map[string]struct {
			event     func(*rig, api.Block)
			published bool
			code      int
		}{
			"nothing else":  {func(*rig, api.Block) {}, true, 0},
			"a halt":        {halt, false, codeInvalidForkchoice},
			"Belay is lost": {func(r *rig, _ api.Block) { r.belay.Intercept(optest.Down) }, false, 0},
			"gossip and a halt": {func(r *rig, b api.Block) {
				r.belay.With(func(s *script) { s.Blocks[b.Hash.Hex()] = api.BlockReport{Standing: api.Live} })
				halt(r, b)
			}, true, 0},
		} {
			t.Run(lapse+", and "+name, func(t *testing.T) {
				r := newRig(t, time.Minute, consumer)
				r.execution.Intercept(func(call optest.Call, next optest.Handler) (any, error) {
					if call.Method == "engine_newPayloadV4" {
						block := optest.Param[optest.Payload](call, 0).Block()
						forget(r.guard, block)
						c.event(r, block)
					}
					return next(call)
				})
				t.Parallel()
				sealed, err := r.sequencer.Seal(100)
				code := 0
				if refusal, refused := errors.AsType[rpc.Error](err); refused {
					code = refusal.ErrorCode()
				}
				published := r.execution.Head().Hash == sealed.Hash
				if published != c.published || code != c.code || len(sealed.Transactions) != 2 {
					t.Errorf("the block has %d transactions, and is published: %t, with %v", len(sealed.Transactions), published, err)
				}
			})
		}
	}
}

func TestABlockThatIsOutAlreadyIsCheckedAgainOnlyOnce(t *testing.T) {
	r := newRig(t, time.Minute, consumer)
	block := r.sealDirectly(r.execution.Head().Block())
	r.execution.FallBack(0)
	r.belay.With(func(s *script) { s.Answer, s.Blocks[block.Hash.Hex()] = invalid, api.BlockReport{Standing: api.Live} })
	r.before("belay_check", func(*script) { time.Sleep(1600 * time.Millisecond) })
	must(t, r.chooseAsOf(time.Now(), block))
	r.wantHead(block)
}

// Another sequencer sealed the block before the halt, and Belay needs this node to see it. The guard is told just what
// it is in the case "the agent restarts, and a halt" above, where it must refuse.
func TestAStandbysNewGuardTakesABlockFromBeforeAHalt(t *testing.T) {
	if known.Bug(t, "standby-in-a-halt", `its pass has lapsed, and messages from .* are halted`) {
		return
	}
	r := newRig(t, time.Minute, consumer)
	block := r.sealDirectly(r.execution.Head().Block())
	r.execution.FallBack(0)
	r.belay.With(func(s *script) { s.Gate.Halts = []api.Halt{{}} })
	must(t, r.chooseAsOf(time.Now(), block))
	r.wantHead(block)
}
