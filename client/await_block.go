package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

const (
	// awaitPause parts two calls of one group, so that waits which begin together share one.
	awaitPause = 10 * time.Millisecond
	// maxAwaitCalls bounds a group's calls. A new block needs a new call, and the earlier ones run out by themselves.
	maxAwaitCalls = 16
	// maxWaitConnections is two calls for each level of 128 chains.
	maxWaitConnections = 1024
)

// AwaitBlock returns once a block has reached a level, or has been undone: the outcome's Standing says which. To wait for
// a transaction, give the number and hash of its receipt's block. It waits through the loss of validators.
//
// It costs no read of a node, and all of a client's waits for one chain and level share one call.
func (c *Client) AwaitBlock(ctx context.Context, chain message.ChainID, block api.Block, level api.Level) (api.BlockOutcome, error) {
	if !slices.Contains(api.Levels[:], level) {
		return api.BlockOutcome{}, fmt.Errorf("belay: the level must be one of %v", api.Levels)
	}
	w, leave := c.awaitGroups.join(c, waitTopic{chain, level}, block)
	defer leave()
	select {
	case <-w.ended:
		return w.outcome, w.err
	case <-ctx.Done():
		return api.BlockOutcome{}, context.Cause(ctx)
	case <-c.closing.Done():
		return api.BlockOutcome{}, ErrClosed
	}
}

// awaitGroups has a client's waits for blocks. Its lock guards each group's waits too.
type awaitGroups struct {
	mu  sync.Mutex
	all map[waitTopic]*awaitGroup
	// answerer last answered a wait. A new group starts there, as one that is paused takes seconds to fail.
	answerer atomic.Pointer[validator]
}

type waitTopic struct {
	chain message.ChainID
	level api.Level
}

// awaitGroup is all who wait for one chain and level. It ends when it finds that nobody does.
type awaitGroup struct {
	waitTopic
	client *Client
	// waits has each block's, oldest first. asked counts the calls that have been begun.
	waits map[api.Block][]*blockWait
	asked int
	// added is signalled when waits has a new block.
	added chan struct{}
}

// blockWait is shared by all who began to wait for one block between the same two calls. Its outcome and error are set
// before ended is closed.
type blockWait struct {
	// afterCall is the last call that was begun before it. That one's reply may have been untrue for all of this wait.
	afterCall int
	users     int
	ended     chan struct{}
	outcome   api.BlockOutcome
	err       error
}

func (gs *awaitGroups) join(c *Client, key waitTopic, block api.Block) (_ *blockWait, leave func()) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g := gs.all[key]
	if g == nil {
		g = &awaitGroup{waitTopic: key, client: c, waits: map[api.Block][]*blockWait{}, added: make(chan struct{}, 1)}
		if gs.all == nil {
			gs.all = map[waitTopic]*awaitGroup{}
		}
		gs.all[key] = g
		go g.run()
	}
	waits := g.waits[block]
	if len(waits) == 0 {
		select {
		case g.added <- struct{}{}:
		default:
		}
	}
	if len(waits) == 0 || waits[len(waits)-1].afterCall != g.asked {
		waits = append(waits, &blockWait{afterCall: g.asked, ended: make(chan struct{})})
		g.waits[block] = waits
	}
	w := waits[len(waits)-1]
	w.users++
	return w, func() {
		gs.mu.Lock()
		defer gs.mu.Unlock()
		if w.users--; w.users == 0 {
			g.drop(block, func(other *blockWait) bool { return other == w })
		}
	}
}

// drop forgets some of a block's waits. The caller holds the lock.
func (g *awaitGroup) drop(block api.Block, goes func(*blockWait) bool) {
	if g.waits[block] = slices.DeleteFunc(g.waits[block], goes); len(g.waits[block]) == 0 {
		delete(g.waits, block)
	}
}

// awaitReply is what came of a group's call. turn says which validator had it.
type awaitReply struct {
	call, turn int
	outcomes   []api.BlockOutcome
	err        error
}

// run keeps a call for all the blocks at one validator, and moves to the next when that fails.
func (g *awaitGroup) run() {
	c, replies := g.client, make(chan awaitReply, maxAwaitCalls)
	order := c.router.trustedFirst()
	turn := max(0, slices.Index(order, c.awaitGroups.answerer.Load()))
	// failures counts the validators that have failed in a row, and tooOld those that lack the method.
	var calls, open, failures, tooOld int
	for due := true; c.closing.Err() == nil; {
		if due && open < maxAwaitCalls {
			var blocks []api.Block
			blocks, calls = g.nextCall()
			if len(blocks) == 0 {
				return
			}
			open, due = open+1, false
			go g.ask(order[turn%len(order)], blocks, awaitReply{call: calls, turn: turn}, replies)
			sleep(c.closing, awaitPause)
		}
		select {
		case <-c.closing.Done():
		case <-g.added:
			due = true
		case reply := <-replies:
			open, due = open-1, due || reply.call == calls
			if reply.err == nil {
				failures, tooOld = 0, 0
				c.awaitGroups.answerer.Store(order[reply.turn%len(order)])
				g.tell(reply)
				continue
			} else if reply.turn != turn {
				continue // That validator has been left already.
			}
			if turn, failures, due = turn+1, failures+1, true; lacksMethod(reply.err) {
				tooOld++
			} else {
				tooOld = 0
			}
			if tooOld >= len(order) || (tooOld == 0 && definite(reply.err)) {
				g.fail(reply.err)
			} else if failures%len(order) == 0 {
				sleep(c.closing, reconnectInterval)
			}
		}
	}
}

func (g *awaitGroup) ask(v *validator, blocks []api.Block, reply awaitReply, replies chan<- awaitReply) {
	request := api.AwaitRequest{ChainID: g.chain, MinLevel: g.level, Blocks: blocks, WaitMS: api.Milliseconds(transactionHold.Milliseconds())}
	body, _ := encodeRequest("belay_awaitBlocks", request) // The level has been checked.
	reply.err = g.client.callAside(v, transactionHold, body).into(&reply.outcomes)
	replies <- reply
}

// nextCall numbers a call, and gives its blocks. It ends the group if there are none. Of too many, it gives the next to
// rise and the first to fall.
func (g *awaitGroup) nextCall() (_ []api.Block, call int) {
	gs := &g.client.awaitGroups
	gs.mu.Lock()
	defer gs.mu.Unlock()
	select {
	case <-g.added:
	default:
	}
	if len(g.waits) == 0 {
		delete(gs.all, g.waitTopic)
	}
	blocks := slices.SortedFunc(maps.Keys(g.waits), func(a, b api.Block) int { return cmp.Compare(a.Number, b.Number) })
	if half := api.MaxAwaitedBlocks / 2; len(blocks) > 2*half {
		blocks = slices.Delete(blocks, half, len(blocks)-half)
	}
	g.asked++
	return blocks, g.asked
}

// tell ends the waits that are older than a call. A later call has the others' blocks, or will.
func (g *awaitGroup) tell(reply awaitReply) {
	g.client.awaitGroups.mu.Lock()
	defer g.client.awaitGroups.mu.Unlock()
	isOlder := func(w *blockWait) bool { return w.afterCall < reply.call }
	for _, outcome := range reply.outcomes {
		for _, w := range g.waits[outcome.Block] {
			if isOlder(w) {
				w.outcome = outcome
				close(w.ended)
			}
		}
		g.drop(outcome.Block, isOlder)
	}
}

func (g *awaitGroup) fail(err error) {
	g.client.awaitGroups.mu.Lock()
	defer g.client.awaitGroups.mu.Unlock()
	for _, waits := range g.waits {
		for _, w := range waits {
			w.err = err
			close(w.ended)
		}
	}
	clear(g.waits)
}
