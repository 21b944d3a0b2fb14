package stories

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/verdict"
	"github.com/meridian-network/belay/test/chaintest"
)

// dipLasts is how long a head must stay low to count as a rollback.
const dipLasts = 8 * time.Second

// replicated begins a story in which one validator follows A through three nodes, of which the first is the sequencer's.
func replicated(t *testing.T) (*network, *node, []*chaintest.Endpoint) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	return n, v.start(), nodes
}

// sees waits until a chain's nodes have some states, and the chain some problems: "healthy frozen behind; silent".
func (v *node) sees(c *chain, want string) {
	v.t.Helper()
	eventually(v.t, "the state of "+c.Name+"'s nodes", want, func() string {
		status := v.status()
		source := status.Settlement.Source
		for _, chain := range status.Chains {
			if chain.ChainID == c.ID {
				source = chain.Source
			}
		}
		var words []string
		for _, node := range source.Nodes {
			words = append(words, string(node.State))
		}
		text := strings.Join(words, " ")
		for _, problem := range source.Problems {
			text += "; " + string(problem.Kind)
		}
		return text
	})
}

// keepProducing adds an empty block to a chain at a steady pace, until stop is called or the test ends.
func (n *network) keepProducing(c *chain, pace time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(n.t.Context())
	var producer sync.WaitGroup
	producer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pace) {
			c.Add()
		}
	})
	return func() { cancel(); producer.Wait() }
}

func (v *node) sequencerOf(c *chain) *client.Client {
	key, err := v.admin.IssueKey(v.t.Context(), api.KeyRequest{Name: "sequencer-" + c.Name, ChainID: c.ID})
	must(v.t, err)
	sequencer, err := client.New([]string{"http://" + v.config.Listen.RPC}, client.Options{Timeout: patience, Key: key.Key})
	must(v.t, err)
	v.t.Cleanup(sequencer.Close)
	return sequencer
}

func TestANodeThatRestartsBehindShowsNoRollback(t *testing.T) {
	for name, back := range map[string]int{"two blocks": 2, "below finality": 6} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a := append([]*block{n.A.Head()}, grow(n.A, 6)...)
			n.S.Finalize(n.S.Add(post(a[1:4]...)))
			b1 := n.B.Add(consume(a[6].Message(0)))
			c1 := n.C.Add(consume(b1.Message(0)))
			v.shows("finalized", a[3])
			v.shows("cross-unsafe", c1)

			// Meanwhile its blocks are in doubt, and so is all that depends on them.
			for _, head := range a[6-back : 6] {
				v.endpoints[n.A].Lag(head)
				v.hears(n.A)
			}
			v.withholds(a[6].Message(0), b1.Message(0), c1.Message(0))

			v.endpoints[n.A].Lag(nil)
			v.says(c1.Message(0), "valid cross-unsafe")
			v.told()
		})
	}
}

func TestAFrozenNodeKeepsNothingValid(t *testing.T) {
	const blockTime = 500 * time.Millisecond
	for _, frozen := range []string{"chain", "settlement"} {
		t.Run(frozen, func(t *testing.T) {
			n := newNetwork(t)
			v, c, level := n.configure("validator-0"), n.A, "valid cross-unsafe"
			a1, b1 := n.pair()
			if frozen == "settlement" {
				c, level = n.S, "valid cross-safe"
				n.S.Add(post(a1), post(b1))
			}
			v.follows(c).BlockTime = blockTime
			n.keepProducing(c, blockTime)
			v.start().says(b1.Message(0), level)

			v.endpoints[c].Lag(c.Head())
			v.hears(c)
			time.Sleep(8 * time.Second)
			v.withholds(a1.Message(0), b1.Message(0))
			v.sees(c, "frozen; silent")

			// A validator that starts afresh does not take the node for newly heard.
			v.kill()
			v.start().withholds(a1.Message(0), b1.Message(0))

			v.endpoints[c].Lag(nil)
			v.says(b1.Message(0), level)
			v.told()
		})
	}
}

func TestANodeThatHasJustFrozenRefutesNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.follows(n.A).BlockTime = 4 * time.Second
	v.start().hears(n.A)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", a1)

	v.endpoints[n.A].Lag(a1)
	other := n.A.Move(a1.Parent.Child(emit("other")))
	b1 := n.B.Add(consume(other.Message(0)))
	v.keeps("needs source A1", b1)

	v.endpoints[n.A].Lag(nil)
	v.shows("cross-unsafe", b1)
}

// The chain follows a reorganization of settlement, and Belay hears of that only afterwards.
func TestAChainThatFollowsAReorganizationIsNotToldToGoBack(t *testing.T) {
	for _, settlement := range []string{"trailing", "unheard"} {
		t.Run(settlement, func(t *testing.T) {
			n, v := alone(t)
			b1 := n.B.Add(hello)
			c1 := n.C.Add(consume(b1.Message(0)))
			s1 := n.S.Add(post(b1))
			v.shows("cross-safe", b1)
			v.shows("cross-unsafe", c1)

			if settlement == "unheard" {
				v.endpoints[n.S].Hold(chaintest.Everything)
				replace(b1)
				replace(s1)
				waitFor(t, "the validator to have had its chance", v.hadItsChance())
				v.owes(n.B, "nothing")
				v.endpoints[n.S].Heal()
			} else {
				// The head is read again the moment that the rival has been shown for long enough.
				polls := v.endpoints[n.B].Polls()
				replace(b1)
				waitFor(t, "two polls", func() bool { return v.endpoints[n.B].Polls() >= polls+2 })
				replace(s1)
			}
			v.told("settlement-reorg S1:", "rollback B1: B0 C0")
		})
	}
}

func TestABatchThatIsHeardOfLateStillOutranksARollback(t *testing.T) {
	n, v := alone(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	v.kill()

	n.S.Add(post(a1))
	replace(a1)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(2 * time.Second); return reply })
	v.start().told("settlement-conflict A1': A1")
	v.shows("cross-unsafe", b1)
}

func TestASettlementBlockThatIsSlowToServeIsReadInTheEnd(t *testing.T) {
	n, v := alone(t)
	v.endpoints[n.S].Tamper(chaintest.Receipts, func(reply string) string { time.Sleep(6 * time.Second); return reply })
	a1 := n.A.Add(hello)
	n.S.Add(post(a1))
	v.shows("cross-safe", a1)
}

func TestRivalsThatAreFinalizedAsTheyDisplaceBlocksAreTheOnesRemembered(t *testing.T) {
	for name, published := range map[string]int{"fewer than the rivals": 1, "more": 5} {
		t.Run(name, func(t *testing.T) {
			n, v := alone(t)
			a := grow(n.A, published)
			v.shows("cross-unsafe", a[published-1])
			v.endpoints[n.A].Hold(chaintest.Heads)
			first := a[0].Parent.Child(emit("other"))
			second := first.Child(emit("other"))
			third := second.Child(emit("other"))
			n.S.Finalize(n.S.Add(post(first, second, third)))

			v.says(third.Message(0), "valid finalized")
			v.says(first.Message(0), "valid finalized")
			v.says(a[0].Message(0), "invalid rolled-back")
		})
	}
}

func TestAPostedBlockThatMayBeInvalidProvesNoLogAbsent(t *testing.T) {
	n, v := alone(t)
	posted := n.A.Add(consume(n.B.Head().Foresee(0, hello)))
	n.S.Add(post(posted))
	v.shows("needs source B1", posted)
	waitFor(t, "the batch", func() bool { p := v.status().Chains[0].Posted; return p != nil && *p == posted.Block })

	v.endpoints[n.A].Hold(chaintest.Heads)
	published := n.A.Move(posted.Parent.Child(hello))
	v.withholds(published.Message(0))
	n.B.Add(emit("other"))
	v.endpoints[n.A].Heal()
	v.says(published.Message(0), "valid cross-unsafe")
}

func TestOneFaultyNodeOfThreeChangesNothing(t *testing.T) {
	for name, fault := range map[string]struct {
		begin func(e *chaintest.Endpoint, head *block)
		state string
	}{
		"dead":   {func(e *chaintest.Endpoint, _ *block) { e.Hold(chaintest.Everything) }, "unreachable"},
		"stuck":  {func(e *chaintest.Endpoint, head *block) { e.Lag(head) }, "behind"},
		"lower":  {func(e *chaintest.Endpoint, head *block) { e.Lag(head.Parent) }, "behind"},
		"forked": {func(e *chaintest.Endpoint, head *block) { e.Lag(head.Parent.Child(emit("made up")).Child().Child()) }, "dissenting"},
	} {
		for k := range 2 {
			t.Run(fmt.Sprint(name, " node ", k), func(t *testing.T) {
				n, v, nodes := replicated(t)
				v.endpoints[n.A] = nodes[2]
				a1, b1 := n.pair()
				v.shows("cross-unsafe", b1)

				fault.begin(nodes[k], a1)
				a2, b2 := n.pair()
				v.keeps("cross-unsafe", a1, b1, b2)
				v.says(a1.Parent.Foresee(0, emit("made up")), "invalid no-such-log")
				states := []string{"healthy", "healthy", "healthy"}
				states[k] = fault.state
				v.sees(n.A, strings.Join(states, " "))
				v.told()

				replace(a2)
				v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
				v.told(fmt.Sprintf("rollback %v: A1 B1", a2))
			})
		}
	}
}

// Two healthy nodes are enough, and one that is late by under a second is healthy.
func TestALateReplyBesideADeadNodeCausesNoRetry(t *testing.T) {
	n, v, nodes := replicated(t)
	a1 := n.A.Add(hello)
	v.shows("cross-unsafe", n.A.Add())
	nodes[2].Hold(chaintest.Everything)

	// This answer needs a new reading of both nodes, so it shows when they were last heard.
	const want = "invalid no-such-log"
	check, heard := checkOf(forged(a1.Message(0)), api.LocalUnsafe), time.Time{}
	eventually(t, "the answer", want, func() string { heard = time.Now(); return v.ask(check) })

	nodes[1].Hold(chaintest.Heads)
	time.AfterFunc(verdict.MaxLag*6/10, nodes[1].Heal)
	if got := v.ask(check); got != want && time.Since(heard) < verdict.MaxLag {
		t.Fatalf("%s, only %v after both nodes were heard", got, time.Since(heard))
	}
	v.answers(check, want)
}

func TestALiarBesideADeadNodeMakesNothingValid(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	fork := a1.Parent.Child(emit("made up"))
	nodes[1].Lag(fork.Child())
	nodes[2].Hold(chaintest.Everything)
	v.sees(n.A, "healthy dissenting unreachable; no-agreement")
	c1 := n.C.Add(consume(fork.Message(0)))
	v.withholds(fork.Message(0), a1.Message(0))
	v.keeps("needs source A1", c1)
	if waits := v.status().Chains[1].WaitsFor; waits == nil || waits.ChainID != n.A.ID {
		t.Errorf("B waits for %v", waits)
	}

	nodes[2].Heal()
	v.says(b1.Message(0), "valid cross-unsafe")
	v.told("invalid-message C1: C0")
}

func TestEachValidatorMayReachADifferentTwoOfThree(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	for k, v := range voters {
		n.threeNodes(n.A, v)[k].Hold(chaintest.Everything)
	}
	start(voters...)
	a1, b1 := n.pair()
	for _, v := range voters {
		v.says(b1.Message(0), "valid cross-unsafe")
	}
	replace(a1)
	for _, v := range voters {
		v.told("rollback A1: A0 B0")
	}
}

func TestOneNodesWordFinalizesNothing(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a1 := n.A.Add(hello)
	s1 := n.S.Add(post(a1))
	nodes[1].CallFinal(s1)
	v.start().keeps("cross-safe", a1)
	v.sees(n.S, "healthy dissenting healthy")

	nodes[2].CallFinal(s1)
	v.shows("finalized", a1)
}

// rewind takes the sequencer's node back, and leaves the replicas where they are, as real ones stay.
func rewind(nodes []*chaintest.Endpoint, from, to *block) {
	nodes[1].Lag(from)
	nodes[2].Lag(from)
	to.Chain.Move(to)
}

func TestARewindThatOnlyTheSequencersNodeShowsIsReportedThoughNoRivalComes(t *testing.T) {
	n, v, nodes := replicated(t)
	nodes[2].Hold(chaintest.Everything) // So that the block is agreed only once the sequencer's node has shown it.
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)
	nodes[2].Heal()

	rewind(nodes, a1, a1.Parent)
	v.told("rollback A1: A0 B0")
	c1 := n.C.Add(consume(a1.Message(0)))
	v.withholds(a1.Message(0), c1.Message(0)) // The replicas still show it, and the sequencer's node may only be behind.
	nodes[1].Lag(nil)
	v.says(a1.Message(0), "invalid rolled-back")
	n.A.Add()
	v.shows("invalid", c1)
}

func TestAnAnnouncedRewindIsNotUndoneByReplicasThatTrail(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.pair()
	v.shows("cross-unsafe", b1)

	// The replicas deliver the old branch's last block only after the announcement.
	a2 := a1.Child(hello)
	rewind(nodes, a1, a1.Parent)
	if v.sequencerOf(n.B).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.Block) == nil {
		t.Error("another chain's key was accepted")
	}
	must(t, v.sequencerOf(n.A).AnnounceRewind(t.Context(), n.A.ID, a1.Block, a2.Block))
	v.shows("invalid", b1)
	rewind(nodes, a2, a1.Parent)
	v.keeps("rolled-back", a1)

	// A consumer of the new branch comes while they still show the old one.
	other := n.A.Add(emit("other"))
	c1 := n.C.Add(consume(other.Message(0)))
	v.keeps("needs source A1", c1)
	nodes[1].Lag(nil)
	v.shows("cross-unsafe", c1)
	v.told("rollback A1: A0 B0")
}

func TestObeyingANoticeWhileReplicasTrailIsNoSecondRollback(t *testing.T) {
	n, v, nodes := replicated(t)
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	a2 := n.A.Add(consume(b1.Message(0)))
	v.shows("cross-unsafe", a2)
	replace(b1)
	v.told("rollback B1: A1 B0")

	rewind(nodes, a2, a1)
	v.keeps("cross-unsafe", a1)
	a2 = n.A.Add(hello)
	v.keeps("cross-unsafe", a1)
	nodes[2].Lag(nil)
	v.shows("cross-unsafe", a2)
	v.owes(n.A, "nothing")
	v.told("rollback B1: A1 B0")
}

func TestNodesAreChangedWithNoRestart(t *testing.T) {
	n, v := alone(t)
	a1 := n.A.Add(hello)
	v.says(a1.Message(0), "valid cross-unsafe")
	old := v.endpoints[n.A]
	old.Hold(chaintest.Everything)
	v.sees(n.A, "unreachable; silent")

	// Duplicates count once, so these are two nodes, of which both must agree.
	added := n.A.Serve(t)
	v.follows(n.A).Nodes = []string{added.URL, added.URL + "/", old.URL}
	v.writeConfig()
	v.sees(n.A, "unreachable healthy; silent")
	v.withholds(a1.Message(0))

	v.follows(n.A).Agree = 1
	v.writeConfig()
	v.logs("the changed configuration is ignored")

	v.follows(n.A).Agree = 0
	n.threeNodes(n.A, v)
	v.writeConfig()
	v.sees(n.A, "healthy healthy healthy")
	v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
	v.told()
}

func TestACheckOnAnUnknownChainIsNeverValid(t *testing.T) {
	n, v := alone(t)
	check := checkOf(n.A.Add(hello).Message(0), api.CrossUnsafe)
	v.answers(check, "valid cross-unsafe")
	check.Executing.ChainID = chaintest.New("D", 9020, genesisTime).ID
	v.answers(check, "invalid unknown-chain")
}

func TestNoNumberOfChecksPollsANodeFasterThanItsRate(t *testing.T) {
	const rate, burst, checks = 10, 20, 200
	n := newNetwork(t)
	v := n.configure("validator-0")
	v.config.Tuning.HeadPollsPerSecond = rate
	a1 := n.A.Add(hello)
	v.start().says(forged(a1.Message(0)), "invalid no-such-log")

	// Each of these wants a reading of A and of settlement that is newer than itself.
	began, before := time.Now(), map[*chain]int64{n.A: v.endpoints[n.A].Polls(), n.S: v.endpoints[n.S].Polls()}
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for range checks / 4 {
				v.ask(checkOf(forged(a1.Message(0)), api.LocalUnsafe))
			}
		})
	}
	clients.Wait()
	for c, polls := range before {
		if polls = v.endpoints[c].Polls() - polls; polls > burst+int64(rate*time.Since(began).Seconds()) {
			t.Errorf("%s was polled %d times in %v", c.Name, polls, time.Since(began))
		}
	}
}

// The third node is healthy, and trails by one block. Nothing rests on that block.
func TestASettlementNodeThatDiesWithTheNewestBlockCausesNoRetry(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.S, v)
	a := grow(n.A, 2)
	nodes[2].Lag(n.S.Add(post(a[0])))
	n.S.Add(post(a[1]))
	v.start().says(a[1].Message(0), "valid cross-safe")

	nodes[1].Hold(chaintest.Everything)
	v.withholds(a[1].Message(0))
	v.says(a[0].Message(0), "valid cross-safe")
}
