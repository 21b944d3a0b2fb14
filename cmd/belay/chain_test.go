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
	return &chain{c, c.Head(), c.Serve(t)}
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
