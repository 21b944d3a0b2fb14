package seal

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/optest"
)

// sealDirectly has another sequencer, which calls the node itself, build on a block.
func (r *rig) sealDirectly(on api.Block) api.Block {
	other := optest.NewNode(r.t, 901, on, optest.Dial(r.t, r.execution.URL), nil)
	other.SetActive(true)
	sealed, err := other.Seal(200)
	must(r.t, err)
	return sealed.Block()
}

// chooseAsOf sends the agent a forkchoice whose token was made at some time.
func (r *rig) chooseAsOf(made time.Time, head api.Block) error {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iat": made.Unix()}).SignedString([]byte{1})
	must(r.t, err)
	agent := optest.Dial(r.t, r.url, rpc.WithHeader("Authorization", "Bearer "+token))
	return agent.Call(nil, "engine_forkchoiceUpdatedV3", engine.Forkchoice{Head: head.Hash}, nil)
}

func (r *rig) wantHead(want api.Block) {
	r.t.Helper()
	if head := r.execution.Head().Block(); head != want {
		r.t.Fatalf("the head is %v, want %v", head, want)
	}
}

func TestAnAgentThatIsHeldUpAsItEmptiesABlockMovesNoHead(t *testing.T) {
	r := newRig(t, time.Hour, consumer)
	genesis := r.execution.Head().Block()
	r.wantSealed(consumer)
	var sound api.Block
	r.before("belay_check", func(s *script) {
		s.Answer = invalid
		r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
			r.execution.Intercept(nil)
			head, err := next(c)
			sound = r.sealDirectly(genesis)
			time.Sleep(time.Second)
			return head, err
		})
	})
	_, _ = r.sequencer.Seal(102)
	r.wantHead(sound)
}

func TestAForkchoiceUndoesOnlyBlocksThatAreOlderThanItself(t *testing.T) {
	r := newRig(t, time.Hour)
	genesis := r.execution.Head().Block()
	old, made := r.wantSealed(), time.Now()
	sound := r.sealDirectly(genesis)
	if r.chooseAsOf(made, old) == nil {
		t.Error("a call from before the head was passed on")
	}
	r.wantHead(sound)

	t.Log("a sequencer that means it calls again")
	eventually.Succeeds(t, func() error { return r.chooseAsOf(time.Now(), old) })
	r.wantHead(old)

	t.Log("a call that a later one has overtaken does nothing")
	must(t, r.chooseAsOf(made, old))
	_ = r.chooseAsOf(made, sound)
	r.wantHead(old)
}

func TestACallThatHasWaitedUndoesNoBlockThoughItsSequencersClockIsAhead(t *testing.T) {
	r := newRig(t, time.Hour)
	genesis := r.execution.Head().Block()
	old, made := r.wantSealed(), time.Now().Add(50*time.Second)
	sound := r.sealDirectly(genesis)
	_ = r.chooseAsOf(made, old)
	r.wantHead(sound)
	eventually.Succeeds(t, func() error { return r.chooseAsOf(time.Now().Add(50*time.Second), old) })
}

func TestASequencerWithAnOldTokenBuildsAndReorganizes(t *testing.T) {
	r, made := newRig(t, time.Hour), time.Now().Add(-50*time.Second)
	genesis := r.execution.Head().Block()
	one, rival := r.sealDirectly(genesis), r.sealDirectly(genesis)
	r.execution.FallBack(0)
	for _, head := range []api.Block{genesis, one, rival} {
		must(t, r.chooseAsOf(made, head))
		r.wantHead(head)
	}
}

// A node that lacks the block gets it from its peers, and then makes it the head.
func TestAnOvertakenForkchoiceStartsNoSync(t *testing.T) {
	r, made := newRig(t, time.Hour), time.Now()
	r.sealDirectly(r.execution.Head().Block())
	var syncs atomic.Bool
	r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
		if c.Method != "engine_forkchoiceUpdatedV3" {
			return next(c)
		}
		syncs.Store(true)
		return map[string]any{"payloadStatus": map[string]string{"status": "SYNCING"}}, nil
	})
	lacked := api.Block{Hash: common.Hash{7}}
	if _ = r.chooseAsOf(made, lacked); syncs.Load() {
		t.Error("a call from before the head has the node sync to another")
	}
	eventually.Succeeds(t, func() error { return r.chooseAsOf(time.Now(), lacked) })
}

func TestATokenThatIsUsedAgainUndoesNoLaterBlock(t *testing.T) {
	r, made := newRig(t, time.Hour), time.Now()
	genesis := r.execution.Head().Block()
	old, sound := r.sealDirectly(genesis), r.sealDirectly(genesis)
	r.execution.FallBack(0)
	must(t, r.chooseAsOf(made, genesis))
	time.Sleep(time.Second) // The call for old is held up on its way, and the sequencer gives it up.
	must(t, r.chooseAsOf(made, sound))
	_ = r.chooseAsOf(made, old)
	r.wantHead(sound)
	must(t, r.chooseAsOf(time.Now(), old))
	r.wantHead(old)
}

func TestABlockThatWasBegunOnAReplacedOneIsNotPublished(t *testing.T) {
	for method, code := range map[string]int{
		"engine_getPayloadV5": codeUnknownPayload, "engine_newPayloadV4": codeInvalidForkchoice,
	} {
		r := newRig(t, time.Hour)
		genesis := r.execution.Head().Block()
		r.wantSealed()
		var replacement api.Block
		r.execution.Intercept(func(c optest.Call, next optest.Handler) (any, error) {
			if c.Method == method {
				r.execution.Intercept(nil)
				replacement = r.sealDirectly(genesis)
			}
			return next(c)
		})
		_, err := r.sequencer.Seal(102)
		if refusal, refused := errors.AsType[rpc.Error](err); !refused || refusal.ErrorCode() != code {
			t.Errorf("after a replacement during %s, the sequencer got %v", method, err)
		}
		r.wantHead(replacement)
	}
}
