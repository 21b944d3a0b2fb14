// Crowd times how soon many waiting users are told of a level, in a network that Meridian is running.
//
//	go run ./test/crowd -endpoints runs/peak/endpoints.json -users 10000 -clients 100
//
// Each new block of one chain gets that many users, who wait for it as soon as the chain's node shows it. The level was
// agreed between two polls of belay_lastKnown at the user's validator, so each delay is given from both. They include the
// quorum's round.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/message"
)

const pollEvery = 10 * time.Millisecond

type endpoints struct {
	Validators []struct{ RPC string }
	Chains     []struct {
		ID  message.ChainID
		RPC string
	}
}

// wait is one user's, which has ended with the block at its level.
type wait struct {
	validator   int
	number      uint64
	began, told time.Time
}

type span struct{ after, by time.Time }

type crowd struct {
	chain   message.ChainID
	level   api.Level
	clients []*client.Client
	urls    []string

	mu    sync.Mutex
	waits []wait
	// others counts the waits that ended in any other way.
	others map[string]int
	// reached has, for each validator and height, when the level got there.
	reached []map[uint64]span
}

func main() {
	path := flag.String("endpoints", "runs/up/endpoints.json", "the network's endpoints")
	users, clients := flag.Int("users", 10_000, "users for each block"), flag.Int("clients", 1, "clients that they share")
	chain, lasts := flag.Int("chain", 1, "the index of their chain"), flag.Duration("for", 30*time.Second, "how long it runs")
	c := &crowd{others: map[string]int{}}
	flag.TextVar(&c.level, "level", api.CrossUnsafe, "the level that they wait for")
	flag.Parse()

	var network endpoints
	must(json.Unmarshal(sure(os.ReadFile(*path)), &network))
	c.chain = network.Chains[*chain].ID
	for _, v := range network.Validators {
		c.urls, c.reached = append(c.urls, v.RPC), append(c.reached, map[uint64]span{})
	}
	for k := range *clients {
		c.clients = append(c.clients, sure(client.New(c.urls, client.Options{Preferred: k})))
	}
	ctx, cancel := context.WithTimeout(context.Background(), *lasts)
	defer cancel()
	var group sync.WaitGroup
	for k := range c.urls {
		group.Go(func() { c.watchLevel(ctx, k) })
	}
	eachNewBlock(ctx, sure(rpc.Dial(network.Chains[*chain].RPC)), func(b api.Block) {
		for user := range *users {
			group.Go(func() { c.await(ctx, user%*clients, b) })
		}
	})
	group.Wait()
	c.report()
}

func eachNewBlock(ctx context.Context, node *rpc.Client, found func(api.Block)) {
	var last common.Hash
	for sleep.For(ctx, pollEvery) {
		var head struct {
			Number hexutil.Uint64
			Hash   common.Hash
		}
		if node.CallContext(ctx, &head, "eth_getHeaderByNumber", "latest") != nil || head.Hash == last {
			continue
		}
		if last != (common.Hash{}) {
			found(api.Block{Number: uint64(head.Number), Hash: head.Hash})
		}
		last = head.Hash
	}
}

func (c *crowd) watchLevel(ctx context.Context, validator int) {
	belay := sure(client.New(c.urls[validator:validator+1], client.Options{}))
	defer belay.Close()
	var last uint64
	var lastSent time.Time
	for sleep.For(ctx, pollEvery) {
		sent := time.Now()
		known, _ := belay.LastKnown(ctx)
		i := slices.IndexFunc(known.Status.Chains, func(s api.ChainStatus) bool { return s.ChainID == c.chain })
		if i < 0 || known.Status.Chains[i].Heads.At(c.level) == nil {
			continue
		}
		height := known.Status.Chains[i].Heads.At(c.level).Number
		for n := last + 1; last > 0 && n <= height; n++ {
			c.reached[validator][n] = span{lastSent, time.Now()}
		}
		last, lastSent = height, sent
	}
}

func (c *crowd) await(ctx context.Context, k int, b api.Block) {
	began := time.Now()
	outcome, err := c.clients[k].AwaitBlock(ctx, c.chain, b, c.level)
	told := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil:
		c.others[err.Error()]++
	case outcome.Standing != api.Live:
		c.others[string(outcome.Standing)]++
	default:
		c.waits = append(c.waits, wait{k % len(c.urls), b.Number, began, told})
	}
}

func (c *crowd) report() {
	var most, least []time.Duration
	for _, w := range c.waits {
		if at, seen := c.reached[w.validator][w.number]; seen {
			whole := w.told.Sub(w.began)
			most, least = append(most, min(whole, w.told.Sub(at.after))), append(least, min(whole, w.told.Sub(at.by)))
		}
	}
	if len(most) > 0 {
		fmt.Printf("%d waits. In ms, at most: %s. At least: %s.\n", len(most), figures(most), figures(least))
	}
	fmt.Println("Other ends:", c.others)
}

func figures(delays []time.Duration) string {
	slices.Sort(delays)
	at := func(percent int) int64 { return delays[(len(delays)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("p50 %d, p99 %d, worst %d", at(50), at(99), at(100))
}

func sure[T any](value T, err error) T {
	must(err)
	return value
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
