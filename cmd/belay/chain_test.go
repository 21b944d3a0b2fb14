package main

import (
	"strconv"
	"testing"
	"time"

	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

var genesisTime = uint64(time.Now().Unix()) - 100

// chain is moved by the test, and has one endpoint.
type chain struct {
	*chaintest.Chain
	genesis  *chaintest.Block
	endpoint *chaintest.Endpoint
}

func newChain(t *testing.T, id uint64) *chain { return newChainAt(t, id, genesisTime) }

func newChainAt(t *testing.T, id, begun uint64) *chain {
	c := chaintest.New(strconv.FormatUint(id, 10)+"/", id, begun)
	c.SetMode(chaintest.CountingRollup)
	return &chain{c, c.Head(), c.Serve(t)}
}

// asSettlement has a chain add an empty block twice a second, with the time of day.
func (c *chain) asSettlement(t *testing.T) *chain {
	c.SetMode(chaintest.LiveSettlement)
	c.KeepFilling(t)
	return c
}

// serve runs a validator until the test ends. It returns once that has read the rollups' heads, so that it sees them move.
func (n network) serve(t *testing.T, args ...string) *process {
	p := background(t, args...)
	n.awaitPolls()
	return p
}

// awaitPolls gives up after a while, as a validator may not be following both rollups.
func (n network) awaitPolls() { chaintest.AwaitPolls(10*time.Second, n.a.endpoint, n.b.endpoint) }

// move has each rollup add an empty block, which shows a validator that its node is not frozen.
func (n network) move() {
	n.awaitPolls()
	n.a.Fill()
	n.b.Fill()
}

// goesPastAHalt adds a block that is too late to have been under way when a halt began just now.
func (c *chain) goesPastAHalt() {
	time.Sleep(4 * time.Second)
	c.Fill()
}

// emit adds a block with one log, and returns the block and the log's message.
func (c *chain) emit() (*chaintest.Block, message.Message) {
	b := c.Add(chaintest.Emit("hello"))
	return b, b.Message(0)
}

func (c *chain) consume(m message.Message) *chaintest.Block { return c.Add(chaintest.Consume(m)) }

func (c *chain) post(blocks ...*chaintest.Block) { c.Add(chaintest.Post(blocks...)) }

func (c *chain) finalize() { c.Finalize(c.Head()) }

func (c *chain) rewind(to uint64) {
	b := c.Head()
	for b.Number > to {
		b = b.Parent
	}
	c.Move(b)
}
