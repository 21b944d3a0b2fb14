package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/chaintest"
)

// Nothing else could invalidate B1: its receipts are never read, and A's node says no more.
func TestDeclaration_ADeclaredBlockFallsAtOnceIfItWasSealedBeforeItsSourcesNoticeWasSeen(t *testing.T) {
	n, v := alone(t)
	sequencer, a1 := v.sequencerOf(n.B), n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	decision := sequencer.BeforeSeal(t.Context(), client.Draft{ChainID: n.B.ID})
	must(t, decision.Err)

	n.A.Move(a1.Parent)
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a1.End()))
	v.endpoints[n.A].Hold(chaintest.Everything)
	v.endpoints[n.B].Hold(chaintest.Calls("Receipts"))

	b1 := n.B.Add(consume(a1.Message(0)))
	must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, api.Declaration{
		Block: b1.Block, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}, NextNotice: decision.NextNotice(),
	}))
	v.told("rollback A1: A0", "rollback A1: B0")
}

func TestDeclaration_ADeclaredConsumerFallsThoughItsReceiptsNeverCome(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	v.endpoints[n.B].Hold(chaintest.Receipts)
	b1 := n.B.Add(consume(a1.Message(0)))
	declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}}
	wantCode(t, v.sequencerOf(n.A).DeclareLinks(t.Context(), n.B.ID, declaration), api.CodeUnauthorized)
	sequencer := v.sequencerOf(n.B)
	waitFor(t, "the link", func() bool {
		must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, declaration))
		exposure, _ := v.client.Exposure(t.Context(), n.A.ID, a1.Number)
		return len(exposure.Chains) == 2
	})
	v.says(a1.Message(0), "valid cross-unsafe")
	v.keeps("needs receipts B1", b1)

	replace(a1)
	v.told("rollback A1: A0 B0")
}

// declaredFalsely has A1 rolled back. B1 comes after that, and consumes only from C. Its sequencer declares A1, and Belay cannot read B1 yet.
func declaredFalsely(t *testing.T) (v *node, a1, b1 *block) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	replace(a1)
	v.told("rollback A1: A0")
	v.endpoints[n.B].Hold(chaintest.Receipts)
	b1 = n.B.Add(consume(c1.Message(0)))
	links := []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}, {ChainID: n.C.ID, Block: c1.Block}}
	sequencer := v.sequencerOf(n.B)
	waitFor(t, "the declaration", func() bool {
		must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, api.Declaration{Block: b1.Block, Messages: 1, Links: links}))
		exposure, _ := v.client.Exposure(t.Context(), n.C.ID, c1.Number)
		return len(exposure.Chains) == 2
	})
	return v, a1, b1
}

func TestDeclaration_ABlockFallsThatFalselyDeclaresAFallenSource(t *testing.T) {
	v, _, _ := declaredFalsely(t)
	v.endpoints[v.B].Heal()
	v.A.KeepFilling(t)
	v.told("rollback A1: A0", "rollback A1: B0")
}

// A has gone back to A1, and Belay does not hear of it until B1 has been read.
func TestDeclaration_AFalseDeclarationInvalidatesNothingIfItsSourcesRollbackIsTakenBack(t *testing.T) {
	v, a1, b1 := declaredFalsely(t)
	v.endpoints[v.A].Hold(chaintest.Everything)
	v.A.Move(a1.Child())
	v.endpoints[v.B].Heal()
	v.keeps("needs source A1", b1)
	v.endpoints[v.A].Heal()
	v.shows("cross-unsafe", b1)
}

// The validator that was told has stopped by the time that B1 is published.
func TestDeclaration_AFalseDeclarationThatComesBeforeItsBlockIsRecordedAtOnce(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	replace(a1)
	v.told("rollback A1: A0")
	b1 := n.B.Head().Child(hello)
	declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}}
	must(t, v.sequencerOf(n.B).DeclareLinks(t.Context(), n.B.ID, declaration))
	v.shows("cross-unsafe", n.C.Add(hello))
	waitFor(t, "the validator to have had its chance", v.hadItsChance())
	v.stop()
	v.start()

	n.B.Move(b1)
	n.A.KeepFilling(t)
	v.told("rollback A1: A0", "rollback A1: B0")
}

// A1 still stands as it is declared, and the validator stops as soon as it has acknowledged that.
func TestDeclaration_AFalseDeclarationBindsThoughItsValidatorRestartsBeforeItsBlock(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	b1 := n.B.Head().Child(hello)
	declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}}
	must(t, v.sequencerOf(n.B).DeclareLinks(t.Context(), n.B.ID, declaration))
	v.stop()
	v.start()
	replace(a1)
	v.told("rollback A1: A0")

	n.B.Move(b1)
	n.A.KeepFilling(t)
	var standing string
	waitFor(t, "B1 to be decided", func() bool { standing = v.standing(b1); return standing == "cross-unsafe" || standing == "invalid" })
	if standing != "invalid" {
		t.Error("B1 stands, though the source that it declared has fallen")
	}
}

// B1 has yet to come. Each call is made once, as the client would repeat it.
func TestDeclarationThatIsNotRecordedIsNotAcknowledged(t *testing.T) {
	n, v := alone(t)
	a1, c1 := n.A.Add(hello), n.C.Add(hello)
	v.shows("cross-unsafe", a1, c1)
	b1, sequencer := n.B.Head().Child(hello), v.sequencerOf(n.B)
	toA, toC := api.ChainBlock{ChainID: n.A.ID, Block: a1.Block}, api.ChainBlock{ChainID: n.C.ID, Block: c1.Block}
	declare := func(links ...api.ChainBlock) error {
		return sequencer.Call(t.Context(), nil, "belay_declareLinks", n.B.ID, api.Declaration{Block: b1.Block, Links: links})
	}
	wantCode(t, declare(toA, toA), api.CodeMalformed)
	must(t, sequencer.DeclareLinks(t.Context(), n.B.ID, api.Declaration{Block: b1.Block, Links: []api.ChainBlock{toA}}))
	must(t, declare(toA))
	wantCode(t, declare(toA, toC), api.CodeRetry)

	n.B.Move(b1)
	v.shows("cross-unsafe", b1)
	must(t, declare(toA, toC))
}

// B1 consumes from A1's rival, and declares A1. That is as good as true only if A1 had the same log.
func TestDeclarationOfAFallenBlockBindsUnlessThatHadTheLogConsumed(t *testing.T) {
	t.Parallel()
	for _, same := range []bool{false, true} {
		t.Run(fmt.Sprint("the same log: ", same), func(t *testing.T) {
			n, v := alone(t)
			a1 := n.A.Add(hello)
			v.shows("cross-unsafe", a1)
			log, want := emit("another log"), "invalid"
			if same {
				log, want = hello, "cross-unsafe"
			}
			rival := n.A.Move(a1.Parent.Child(log))
			v.told("rollback A1: A0")
			v.shows("cross-unsafe", rival)
			n.keepProducing(n.A, 300*time.Millisecond)
			b1 := n.B.Head().Child(consume(rival.Message(0)))
			declaration := api.Declaration{Block: b1.Block, Messages: 1, Links: []api.ChainBlock{{ChainID: n.A.ID, Block: a1.Block}}}
			must(t, v.sequencerOf(n.B).DeclareLinks(t.Context(), n.B.ID, declaration))
			n.B.Move(b1)
			var standing string
			waitFor(t, "B1 to be decided", func() bool { standing = v.standing(b1); return standing == "cross-unsafe" || standing == "invalid" })
			if standing != want {
				t.Errorf("B1 is %s", standing)
			}
		})
	}
}

func (v *node) declares(b, source *block) {
	v.t.Helper()
	links := []api.ChainBlock{{ChainID: source.Chain.ID, Block: source.Block}}
	must(v.t, v.sequencerOf(b.Chain).DeclareLinks(v.t.Context(), b.Chain.ID, api.Declaration{Block: b.Block, Messages: 1, Links: links}))
}

// B1 consumes first a log that A1 and its rival both have, and then one that only the rival has.
func TestDeclarationOfAFallenBlockBindsIfThatLackedAnyLogConsumed(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	rival := n.A.Move(a1.Parent.Child(hello, emit("another log")))
	v.told("rollback A1: A0")
	n.keepProducing(n.A, 300*time.Millisecond)
	b1 := n.B.Head().Child(consume(rival.Message(0)), consume(rival.Message(1)))
	v.declares(b1, a1)
	v.shows("invalid", n.B.Move(b1))
}

// A1 stands as it is declared, and falls before Belay has seen B1.
func TestDeclarationOfAStandingBlockBindsThoughItsLogReappears(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)
	b1 := n.B.Head().Child(consume(a1.Message(0)))
	v.declares(b1, a1)
	n.A.Move(a1.Parent.Child(hello, emit("another log")))
	v.told("rollback A1: A0")
	n.keepProducing(n.A, 300*time.Millisecond)
	v.shows("invalid", n.B.Move(b1))
}
