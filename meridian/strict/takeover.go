package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// takeoverTakes is the promised 10 s. With these scenes' 2 s blocks, the bound for frozen nodes is the same.
const takeoverTakes = 10 * second

// restoreElsewhere restores a backup for a new, sole voter, which has its own node of settlement. It starts that voter,
// and returns the log that the printed transaction would emit.
func (o *operator) restoreElsewhere(backup string, heir int) *types.Log {
	name := o.names[heir]
	o.insist(ruleMembers, "belay init member", func() error {
		return o.run("init", "member", o.cluster(), name, o.host(heir), "--voter")
	})
	o.do(func() { o.startNode(o.S, "settlement-elsewhere", 90) })
	address := func(node int) string { return strings.TrimSuffix(o.S.urls[node], "CALLER") }
	o.edit(heir, func(text string) string {
		text = strings.ReplaceAll(text, address(0), address(1))
		return votersInFile.ReplaceAllString(text, o.votersSection([]int{heir}))
	})
	var code []byte
	o.insist(ruleCommands, "belay restore prints a takeover", func() error {
		restore := []string{"restore", filepath.Join(o.dir, backup), "--yes", "--copy", "none", "--config", o.file(heir)}
		said, err := o.runTyping("", restore)
		printed := regexp.MustCompile(`--create (0x[0-9a-f]+)`).FindStringSubmatch(said)
		if printed == nil {
			return errors.Join(err, errors.New(said))
		}
		code = hexutil.MustDecode(printed[1])
		return err
	})
	o.do(func() {
		o.commands[name] = []string{o.belay, "serve", "--config", o.file(heir)}
		o.start(name)
	})
	// The code pushes one topic, and the log's data follows the code.
	const topicAt, dataAt = 8, 46
	topic := common.Hash(code[topicAt:])
	return &types.Log{Address: common.Address{7}, Topics: []common.Hash{topic}, Data: code[dataAt:]}
}

// lastVouches asks a validator for a final log and for a gate, until a moment. It returns when it last sent a request
// that got valid, or an open gate.
func (o *operator) lastVouches(v int, until moment) (last moment) {
	var final *built
	o.do(func() { final = o.finalHead(o.A).below(int(o.finalHead(o.A).Number) - 1) })
	for ; history.Now() < until; time.Sleep(20 * ms) {
		sent := history.Now()
		if o.ask(v, 300*ms, question{messages: final.logs[:1], level: api.LocalUnsafe})[0] {
			last = sent
		}
		gates, sent, _ := request[api.Gate](o.world, v, 300*ms, "belay_gate", []any{hexutil.Uint64(o.B.id())})
		if len(gates) == 1 && gates[0].Result != nil && len(gates[0].Result.Halts) == 0 {
			last = sent
		}
	}
	return last
}

// expectHeirWaits keeps asking the new cluster for a halt and for its confirmation, which it may not give too soon.
func (o *operator) expectHeirWaits(heir int, until moment) {
	a := o.admin(heir)
	defer a.Close()
	var group sync.WaitGroup
	for what, try := range map[string]func() error{
		"the confirmation": o.confirming(heir, "chains", "confirm", "--yes"),
		"a halt": func() error {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			_, err := a.Halt(ctx, api.HaltRequest{Reason: "of the new cluster"})
			return err
		},
	} {
		group.Go(func() {
			o.insist(ruleTakeover, what, try)
			o.expect(ruleTakeover, what+" waits for the takeover", history.Now() >= until, true)
		})
	}
	group.Wait()
}

// tryTakeover gives up voters that then come back. The record is theirs, and only this scene asks the new cluster.
// The fault begins just before the takeover is posted.
func tryTakeover(o *operator, fault func() (end func())) {
	o.warmUp()
	old, heir, backup := o.running(), o.spare, o.backUp()
	back := o.kill(old...)
	takeover := o.restoreElsewhere(backup, heir)
	back()
	o.awaitReady(ruleAdmin, old...)
	const lead = 14 * sec // longer than the takeover takes, so a new cluster that counts from its own start fails
	due := history.Now() + history.Span(lead) + takeoverTakes
	var group sync.WaitGroup
	group.Go(func() { o.expectHeirWaits(heir, due) })
	for _, v := range old {
		group.Go(func() {
			last := o.lastVouches(v, due+15*second)
			what := fmt.Sprintf("%s last vouched %d ms before the bound", o.names[v], (due-last)/history.Millisecond)
			o.expect(ruleTakeover, what, 0 < last && last < due, true)
		})
	}
	time.Sleep(lead)
	defer fault()()
	post := func() {
		o.S.alsoEmits = []*types.Log{takeover}
		o.settle()
	}
	// The old validators owe no more service. So the record has one lasting fault, and omits their restart.
	defer o.begin(history.Event{Do: "takeover"}, post, func() {})()
	time.Sleep(15 * sec)
	o.do(func() {
		for _, v := range old {
			o.stop(o.names[v])
		}
		for _, v := range old {
			o.start(o.names[v])
		}
	})
	group.Wait()
	for _, v := range old {
		o.leave(o.names[v])
	}
}

func tryTakeoverHeard(o *operator) { tryTakeover(o, func() func() { return func() {} }) }

func tryTakeoverFrozen(o *operator) {
	node := o.S.nodes[0]
	freeze := func() { o.S.write(line{Node: node, Ailment: ailment{Show: o.S.head.Hash}}) }
	tryTakeover(o, func() func() { return o.begin(history.Event{Do: "freeze", Node: node}, freeze, func() {}) })
}
