package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

const agentOfB = "agent-1"

const stockAgentFile = `chain: %d
node: %s
block_time: 2s
rollup_node: http://%[3]s:8551
engine: {url: "http://%[3]s:8551", jwt_secret_file: engine.jwt, listen: "%[3]s:9659"}
filter: {listen: "%[3]s:9658"}
obey: {inbox: true}
batcher: {listen: "%[3]s:9656", hold: 3s}
belay: {key: %q, urls: ["http://%s:9650", "http://%s:9650", "http://%s:9650"]}
`

// drawStock gives B a sequencer that knows nothing of Belay, and an agent. The agent is killed at each step of a
// rebuild, and then fails for 80 s, beside validators and nodes.
func drawStock(name string, seed uint64) scene {
	return scene{name: name, operate: func(o *operator) {
		o.warmUp()
		o.watchFeatures()
		s := o.startStock()
		time.Sleep(3 * blockTime)
		for _, step := range []string{"stop", "build", "adopt", "reset", "start"} {
			s.expectRebuild(step)
		}
		faults := newSchedule(seed, 80*sec)
		faults.repeat(20*sec, func(r *rand.Rand, lasts func()) {
			[]func(string, func()){o.down, o.paused}[r.IntN(2)](agentOfB, lasts)
		})
		o.failAround(faults)
		s.expectRebuild("")
	}}
}

func (o *operator) startStock() *stock {
	s, host := &stock{operator: o, active: true}, o.subnet+".100"
	s.serve(host + ":8551")
	a := o.admin()
	defer a.Close()
	issued := must(a.IssueKey(context.Background(), api.KeyRequest{Name: agentOfB, ChainID: o.B.chainID()}))
	file, node := filepath.Join(o.dir, "agent.yaml"), strings.Replace(o.B.urls[0], "CALLER", "99", 1)
	text := fmt.Appendf(nil, stockAgentFile, o.B.id(), node, host, issued.Key, o.host(0), o.host(1), o.host(2))
	must(0, os.WriteFile(file, text, 0o600))
	must(0, os.WriteFile(filepath.Join(o.dir, "engine.jwt"), []byte(strings.Repeat("e5", 32)), 0o600))
	o.do(func() {
		o.B.idle, o.B.deaf, o.B.source, s.unsafe = true, true, nil, o.B.head
		o.B.dress = s.dress
		o.commands[agentOfB] = []string{o.belay, "agent", "--config", file}
		o.start(agentOfB)
	})
	filter, engine := must(rpc.Dial("http://"+host+":9658")), must(rpc.Dial("http://"+host+":9659"))
	o.every(100*ms, func() { go s.offer(filter) })
	o.every(sec, func() { s.poll(filter) })
	batcher := must(rpc.Dial("http://" + host + ":9656"))
	o.every(100*ms, func() {
		d := deed{Do: released, Block: new(api.Block)}
		if callAgent(batcher, &d, d.Block, "eth_getBlockByNumber", "latest", false) {
			o.write(d)
		}
	})
	time.Sleep(sec / 2) // A block is built between two polls.
	o.every(blockTime, func() { s.seal(engine) })
	return s
}

// expectRebuild rolls back a block that B has consumed from. The agent is killed at a step, if one is named.
func (s *stock) expectRebuild(step string) {
	var doomed *built
	s.await(func() bool {
		doomed = s.B.head
		for _, m := range doomed.consumed {
			if m.Identifier.BlockNumber == s.A.head.Number && s.A.head.below(3).covers(s.A.posted) {
				s.crashAt = step
				return true
			}
		}
		return false
	})
	s.rollBack(2)
	s.insist(ruleObeys, fmt.Sprintf("B rebuilds, and goes on, with a crash at the step %q", step), func() (err error) {
		s.do(func() {
			if s.crashAt != "" || s.B.head.covers(doomed) || len(s.B.head.consumed) == 0 {
				err = errors.New("it has not")
			}
		})
		return err
	})
}

// callAgent waits for as long as a stock pool does.
func callAgent(agent *rpc.Client, d *deed, into any, method string, params ...any) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*sec)
	defer cancel()
	d.Sent = history.Now()
	err := agent.CallContext(ctx, into, method, params...)
	d.Received = history.Now()
	return err == nil
}

// offer gives the pool a message of A's, which may be forged or rolled back. Now and then the pool does not ask.
func (s *stock) offer(filter *rpc.Client) {
	var m message.Message
	s.do(func() { m = s.A.recent[len(s.A.recent)-1-rand.N(1+rand.N(5))].logs[rand.N(20)] })
	unasked := rand.N(100) == 0
	if rand.N(20) == 0 || (unasked && rand.N(2) == 0) {
		m = forge(m)
	}
	if !unasked {
		d := deed{Do: admitted, Chain: s.B.index, Message: new(s.short(m))}
		at := map[string]any{"timestamp": hexutil.Uint64(time.Now().Unix()), "timeout": hexutil.Uint64(7200)}
		if !callAgent(filter, &d, nil, "interop_checkAccessList", message.AccessList(m.Claim()), "cross-unsafe", at) {
			return
		}
		s.write(d)
	}
	s.do(func() { s.pool = append(s.pool, m) })
}

func (s *stock) poll(filter *rpc.Client) {
	d, on := deed{Do: polled, Chain: s.B.index}, false
	if !callAgent(filter, &d, &on, "admin_getFailsafeEnabled") {
		return
	}
	d.Got = fmt.Sprint(on)
	if s.write(d); on {
		s.do(func() { s.pool = nil })
	}
}

// seal builds a block through the agent, and publishes it as soon as it has it.
func (s *stock) seal(engine *rpc.Client) {
	s.sequencing.Lock()
	defer s.sequencing.Unlock()
	now := uint64(time.Now().Unix())
	if !s.active || now <= s.unsafe.time {
		return
	}
	var begun struct{ PayloadID string }
	var got struct{ ExecutionPayload payload }
	choice := forkchoice{HeadBlockHash: s.unsafe.Hash, FinalizedBlockHash: s.B.anchor.Hash}
	if engine.Call(&begun, "engine_forkchoiceUpdatedV3", choice, attributesOf(s.unsafe, now)) != nil {
		return
	}
	d := deed{Do: sealed, Chain: s.B.index, Sent: history.Now()}
	if engine.Call(&got, "engine_getPayloadV3", begun.PayloadID) != nil {
		return
	}
	d.Received, choice.HeadBlockHash = history.Now(), got.ExecutionPayload.BlockHash
	s.do(func() {
		b := s.blocks[choice.HeadBlockHash]
		if b.Hash.Hex() != begun.PayloadID {
			s.expectOnlyDeposits(ruleDeposits, b, s.unsafe, now)
		}
		s.expect(ruleObeys, "the sequencer runs on its node's head", b.parent.Block, s.B.head.Block)
		s.unsafe, s.pool, d.Block = s.move(s.B, b, history.Publish), nil, &b.Block
	})
	s.write(d)
	_ = engine.Call(nil, "engine_forkchoiceUpdatedV3", choice) // Only the block's declaration rests on this.
}
