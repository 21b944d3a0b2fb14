package main

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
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
