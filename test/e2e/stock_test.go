package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// This is what `make demo-stock` shows. It runs alone, as its chains count as trailing if they miss their block time.
func TestStockRollups(t *testing.T) {
	t.Log(
		"Three chains and their settlement run on unmodified go-ethereum. There is no inbox, and no sequencer knows of Belay.",
	)
	n := newNetworkWith(t)
	replica := n.newRollupNode(startGeth(t, 902, n.subnet+"112", "eth,debug"), false)
	one, two := n.newRollupNode(n.one, true), n.newRollupNode(n.two, true, replica.node)
	three := n.newRollupNode(startGeth(t, 903, n.subnet+"103", "eth,debug"), true)
	all := []*rollup{one, two, three}
	flags := []any{"--settlement", n.settlement.wsURL(), "--inbox", common.Address{}}
	for _, r := range all {
		flags = append(flags, "--sequencer", r.wsURL(), "--derived", r.id, "--block-time", fmt.Sprint(r.id, "=2s"),
			"--agent", fmt.Sprint(r.id, "=", r.host), "--engine", fmt.Sprint(r.id, "=", r.engineAPI))
	}
	// Both nodes of 902 must concur, and so must both of its op-nodes.
	for _, url := range []string{replica.wsURL(), replica.node.URL, one.node.URL, two.onItsHost(), three.node.URL} {
		flags = append(flags, "--chain", url)
	}
	n.startCluster(flags...)
	sure(run(n.program("belay", "init", "agent", n.dir, replica.host, "--replica",
		"--node", replica.wsURL(), "--engine", replica.engineAPI, "--rollup-node", replica.node.URL)))
	n.startAgent(replica, "agent-902-"+replica.host)
	n.startSequencersAgent(one)
	n.startSequencersAgent(two)
	n.startSequencersAgent(three)
	n.now = uint64(time.Now().Unix())
	stopPolling := n.keepPolling(all)

	relay := func(text string) (h hops) {
		h.sent = n.transact(one, send(n.two, text))
		h.relayed = n.transact(two, consume(h.sent.messages[0]), h.sent.messages[0])
		h.arrived = n.transact(three, consume(h.relayed.messages[0]), h.relayed.messages[0])
		return h
	}
	postAtOnce := func(r *rollup) {
		_ = r.batcher.Load() // After an error it tries again in the next round.
		r.batcher.Send()
		must(t, r.batcher.Land())
	}
	finalize := func(b block) {
		n.runRollups(all, func(r *rollup) {
			postAtOnce(r)
			n.settlement.finalize(n.settlement.blockAt("latest"))
			must(t, errors.Join(r.node.Finalize(), replica.node.Finalize()))
		})
		n.reaches(api.Finalized, b.messages[0])
	}
	n.runRollups(all, postAtOnce)
	final := relay("hello")
	finalize(final.arrived)
	t.Logf("A message went from 901 through 902 to block %v of 903, and is finalized.", final.arrived.Block)

	n.runRollups(all, func(r *rollup) {
		record, _ := n.belay.RebuildRecord(t.Context(), r.id)
		if record.Stage == api.StageRunning { // The chain goes on only once its replacement is posted.
			postAtOnce(r)
		} else if r == two {
			_ = r.batcher.Load()
		}
	})
	doomed := relay("doomed")
	n.reaches(api.CrossUnsafe, doomed.arrived.messages[0])
	n.until(func() error { // The batcher of 902 gets the doomed block, and that of 903 does not.
		_, err := two.geth.batcher().HeaderByHash(t.Context(), doomed.relayed.Hash)
		return err
	})
	parentOf := func(r *rollup, b block) block { return block{Block: r.blockAt(hexutil.Uint64(b.Number - 1))} }
	onOne, onTwo, onThree := parentOf(one, doomed.sent), parentOf(two, doomed.relayed), parentOf(three, doomed.arrived)
	must(t, one.node.MoveTo(onOne.Block))
	t.Logf("After a second message has gone the same way, 901 drops block %v, which sent it.", doomed.sent.Block)
	n.awaitReplacement(two, onTwo, doomed.relayed)
	n.awaitReplacement(replica, onTwo, doomed.relayed)
	n.awaitReplacement(three, onThree, doomed.arrived)
	n.until(func() error {
		notices, err := n.belay.Notices(t.Context(), 0)
		if err == nil {
			wantNotice(
				t,
				notices[0],
				api.CauseRollback,
				fall(
					one.geth,
					doomed.sent,
					onOne,
				),
				fall(two.geth, doomed.relayed, onTwo),
				fall(three.geth, doomed.arrived, onThree),
			)
		}
		return err
	})
	again := relay("again")
	_, stopsOfTwo := two.batcher.State()
	if _, stopsOfThree := three.batcher.State(); stopsOfTwo != 1 || stopsOfThree != 1 {
		t.Errorf("the batchers of 902 and 903 were stopped %d and %d times", stopsOfTwo, stopsOfThree)
	}
	n.runRollups(all, postAtOnce)
	finalize(again.arrived)
	t.Logf("All three chains go on, and a third message is finalized in block %v of 903.", again.arrived.Block)

	m := again.sent.messages[0]
	stopPolling()
	n.until(func() error { _, err := two.offer(n.now, consume(m), m); return err })
	sure(run(n.program("belay", "halt", "--reason", "a drill", "--config", n.config(0))))
	n.now++
	sealed, running := two.sealNext(n.now) // Its pool has not polled since the halt.
	if !running || len(sealed.Transactions) > 0 || len(two.pool.Pending()) != 1 {
		t.Fatalf("after the halt, 902 sealed %+v, and its pool has %d", sealed.Payload, len(two.pool.Pending()))
	}
	t.Logf(
		"An operator halts while a message waits in the pool of 902. Its very next block, %v, is sealed without it.",
		sealed.Block(),
	)
	n.keepPolling(all)
	n.until(func() error {
		for _, r := range all {
			if _, err := r.offer(n.now, consume(m), m); err == nil || !r.pool.Poll() {
				return fmt.Errorf("the pool of %v is open", r.id)
			}
		}
		return nil
	})
	var halts []api.Halt
	n.until(func() (err error) { halts, err = n.belay.Halts(t.Context()); return err })
	sure(run(n.program("belay", "resume", uint64(halts[0].Number), "--config", n.config(0))))
	n.until(func() error {
		n.transact(two, consume(m), m)
		status, err := n.belay.Status(t.Context())
		for _, c := range status.Chains {
			if c.ChainID == two.id && c.Agent != nil && c.Agent.Engine != nil && c.Agent.Engine.Declared > 0 {
				return nil
			}
		}
		return errors.Join(errors.New("the agent of 902 has declared no links"), err)
	})
	n.command(0, "The agent of 902 obeys (1 rebuilds), filters the pool … checks blocks", "status")
	shown, _ := run(n.program("belay", "status", "--config", n.config(0)))
	t.Logf("After the resume the message is delivered. `belay status` says:\n%s", shown)
}

// awaitReplacement waits until a node has an empty block of the same time in an invalid one's place.
func (n *network) awaitReplacement(r *rollup, parent, invalid block) {
	n.t.Helper()
	n.until(func() error {
		if now := r.blockAt(hexutil.Uint64(invalid.Number)); now == invalid.Block || now == (api.Block{}) {
			return fmt.Errorf("the node at %s has not replaced %v", r.host, invalid.Block)
		}
		return nil
	})
	got := r.wholeBlock(invalid.Number)
	if got.ParentHash() != parent.Hash || len(got.Transactions()) > 0 ||
		got.Time() != invalid.messages[0].Identifier.Timestamp {
		n.t.Fatalf("the node at %s has replaced %v with %+v", r.host, invalid.Block, got.Header())
	}
	replacement := api.Block{Number: invalid.Number, Hash: got.Hash()}
	n.t.Logf(
		"The agent beside %s has replaced block %v of %v with the empty %v.",
		r.host,
		invalid.Block,
		r.id,
		replacement,
	)
}
