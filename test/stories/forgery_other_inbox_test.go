package stories

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/test/known"
)

// B's bridge emits the standard event from an address of its own.
func TestForgery_OneFromAnotherInboxIsNotFinalizedUnremarked(t *testing.T) {
	if known.Bug(t, "other-inbox", `is finalized, and the status says nothing of its chain`) {
		return
	}
	n, v := alone(t)
	source := n.A.Add(hello)
	elsewhere := consume(forged(source.Message(0)))
	elsewhere.Address = common.Address{0xb}
	consumer := n.B.Add(elsewhere)
	n.S.Finalize(n.S.Add(post(source), post(consumer)))
	v.shows("finalized", source, consumer)
	time.Sleep(15 * time.Second)
	for _, trouble := range v.status().Diagnosis {
		if trouble.ChainID == n.B.ID {
			return
		}
	}
	t.Errorf("%v is finalized, and the status says nothing of its chain", consumer)
}
