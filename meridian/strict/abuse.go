package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/message"
)

// damageIndex flips a bit of one byte in fifty, in place, in each file of a validator's log index.
func (o *operator) damageIndex(v int) {
	flipped := 0
	must(0, filepath.WalkDir(filepath.Join(o.disk(v), "index"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
		for at := rand.N(50); at < len(content); at, flipped = at+50, flipped+1 {
			must(file.WriteAt([]byte{content[at] ^ 1}, int64(at)))
		}
		return file.Close()
	}))
	o.expect(ruleIndex, o.names[v]+" has an index to damage", flipped > 0, true)
}

// expectRepair asks about every log of A's final blocks, until all are valid at once. Retry is the only other right answer.
func (o *operator) expectRepair(v int) {
	var checks [][]any
	o.do(func() {
		for b := o.finalHead(o.A).below(1); b.Number > 0; b = b.parent {
			for _, m := range b.logs {
				executing := api.Executing{Timestamp: hexutil.Uint64(time.Now().Unix())}
				checks = append(checks, []any{api.Check{Messages: []message.Message{m}, MinLevel: api.Finalized, Executing: executing}})
			}
		}
	})
	invalid := 0
	o.insist(ruleIndex, o.names[v]+" calls each final log valid again", func() error {
		valid := 0
		for _, check := range checks {
			if r, _, _ := request[api.Answer](o.world, v, sec, "belay_check", check); len(r) == 1 && r[0].Result != nil {
				switch r[0].Result.Verdict {
				case api.Valid:
					valid++
				case api.Invalid:
					invalid++
				}
			}
		}
		if valid < max(1, len(checks)) {
			return fmt.Errorf("%d of %d are", valid, len(checks))
		}
		return nil
	})
	o.expect(ruleIndex, "final logs that "+o.names[v]+" called invalid", invalid, 0)
}

// expectRation asks a validator for a thousand blocks that D never built, and D's node how many of those questions reached it.
func (o *operator) expectRation(v int) {
	const perSecond = 20 // the default, of which a second's worth may come at once
	node := must(rpc.DialOptions(context.Background(), strings.TrimSuffix(o.D.urls[0], "CALLER"), rpc.WithHTTPClient(plain)))
	defer node.Close()
	began := time.Now()
	for range 1000 {
		request[api.BlockReport](o.world, v, sec, "belay_block", []any{hexutil.Uint64(o.D.id()), common.Hash(word(rand.Uint64()))})
	}
	var asked int
	must(0, node.Call(&asked, methodUnknown))
	allowed := int(perSecond*(1+time.Since(began).Seconds())) + 2 // The last read may be of two requests.
	o.expect(ruleRation, fmt.Sprintf("the node was asked %d times, which is from 1 to %d", asked, allowed), 0 < asked && asked <= allowed, true)
}

// The defaults of tuning.max_block_logs, and twice that of limits.memory_mb, which docs/running/deployment.md says to allow.
const maxBlockLogs, memoryBoundMB = 1_000_000, 2 * 1280

func tryOversize(o *operator) {
	publish := func(logs int) (b *built) {
		o.do(func() { o.D.padding = logs - len(o.D.head.logs); b = o.extend(o.D) })
		return b
	}
	o.init()
	o.during(history.Event{Do: "oversize"}, func() { o.D.withholding = true }, func() { o.D.withholding = false }, func() {
		o.awaitRead(o.D, publish(maxBlockLogs))
		first := publish(maxBlockLogs + 1)
		publish(maxBlockLogs + 1)
		publish(maxBlockLogs + 1)
		o.rollBackUnposted(2)
		o.expectOversize(first)
		o.newDisks(1)
		o.expectOversize(first)
		o.do(func() { o.move(o.D, first.parent, history.Rollback); o.extend(o.D) })
	})
}

// expectOversize waits for each validator's alert about a block of D, and then looks at that block's level, and at the validator's memory.
func (o *operator) expectOversize(b *built) {
	for _, v := range o.running() {
		var heads api.Heads
		o.insist(ruleOversize, o.names[v]+" shows the block, and raises an alert", func() error {
			status := o.status(v)
			if status == nil {
				return errors.New("it gives no status")
			}
			d := status.Chains[o.D.index]
			alerted := slices.ContainsFunc(d.Problems, func(p api.Problem) bool { return p.Kind == api.ProblemOversize })
			if heads = d.Heads; !alerted || heads.CrossUnsafe == nil || heads.LocalUnsafe == nil || heads.LocalUnsafe.Number < b.Number {
				return fmt.Errorf("it shows %v as local-unsafe, and the problems %v", heads.LocalUnsafe, d.Problems)
			}
			return nil
		})
		o.expect(ruleOversize, o.names[v]+"'s cross-unsafe head", *heads.CrossUnsafe, b.parent.Block)
		peak := o.peakMemoryMB(v)
		o.expect(ruleOversize, fmt.Sprintf("%s has held %d MB at most", o.names[v], peak), peak <= memoryBoundMB, true)
	}
}

func (o *operator) peakMemoryMB(v int) int {
	var pid int
	o.do(func() { pid = o.processes[o.names[v]].Process.Pid })
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))), "VmHWM:")
	return must(strconv.Atoi(strings.Fields(rest)[0])) / 1024
}
