package history

import (
	"encoding/json"
	"fmt"

	"github.com/meridian-network/belay/api"
)

// The order of these words is part of the file format.
var (
	verdicts = []api.Verdict{"", api.Valid, api.Invalid, api.Retry}
	reasons  = []api.Reason{
		"", api.ReasonMalformed, api.ReasonUnknownChain, api.ReasonExpired, api.ReasonBeforeSource,
		api.ReasonNoSuchLog, api.ReasonRolledBack, api.ReasonInvalidBlock, api.ReasonNotSeen,
		api.ReasonBelowLevel, api.ReasonHalted, api.ReasonNoQuorum, api.ReasonUnconfirmed,
		api.ReasonNotIndexed, api.ReasonOverloaded, api.ReasonFetching, api.ReasonTooYoung,
	}
)

func (c *coder) write(r Record) {
	c.buf = append(c.buf, byte(r.kind()))
	c.body(r)
}

func (c *coder) read() (Record, error) {
	r := kind(c.buf[0]).blank()
	if r == nil {
		return nil, fmt.Errorf("unknown kind of record %d", c.buf[0])
	}
	c.buf = c.buf[1:]
	c.body(r)
	return r, c.err
}

// body codes the bulky records field by field, and the rare ones as JSON.
func (c *coder) body(r Record) {
	switch r := r.(type) {
	case *Check:
		c.check(r)
	case *Block:
		c.block(r)
	case *MadeUp:
		c.block((*Block)(r))
	case *Status:
		c.status(r)
	case *Declare:
		c.declare(r)
	default:
		c.json(r)
	}
}

func (c *coder) json(v any) {
	var text []byte
	var err error
	if !c.reading {
		text, err = json.Marshal(v)
	}
	c.fixed(list(c, &text))
	if c.reading {
		err = json.Unmarshal(text, v)
	}
	if c.err == nil {
		c.err = err
	}
}

func (c *coder) message(m *Message) {
	number(c, &m.Chain)
	number(c, &m.Number)
	c.timestamp(&m.Timestamp)
	number(c, &m.LogIndex)
	c.tag(&m.Tag)
}

func (c *coder) block(b *Block) {
	number(c, &b.Chain)
	number(c, &b.Number)
	c.fixed(b.Hash[:])
	c.fixed(b.Parent[:])
	c.timestamp(&b.Timestamp)
	for i := range list(c, &b.Logs) {
		c.tag(&b.Logs[i])
	}
	var last uint32
	for i := range list(c, &b.Consumed) {
		near(c, &b.Consumed[i].At, last)
		last = b.Consumed[i].At
		c.message(&b.Consumed[i].Message)
	}
}

func (c *coder) declare(d *Declare) {
	c.time(&d.Sent)
	c.time(&d.Acked)
	c.link(&d.Block)
	number(c, &d.NextNotice)
	for i := range list(c, &d.Links) {
		c.link(&d.Links[i])
	}
}

func (c *coder) link(l *Link) {
	number(c, &l.Chain)
	c.fixed(l.Hash[:])
}

func (c *coder) check(q *Check) {
	c.time(&q.Due)
	number(c, &q.MinLevel)
	number(c, &q.Chain)
	c.timestamp(&q.Timestamp)
	number(c, &q.Timeout)
	c.flags(&q.Malformed, &q.Sequencer)
	for i := range list(c, &q.Messages) {
		c.message(&q.Messages[i])
	}
	for i := range list(c, &q.Attempts) {
		a := &q.Attempts[i]
		number(c, &a.Validator)
		c.time(&a.Sent)
		c.time(&a.Received)
		word(c, &a.Answer.Verdict, verdicts)
		word(c, &a.Answer.Reason, reasons)
		number(c, &a.Answer.Level)
		number(c, &a.Answer.Notice)
	}
	c.time(&q.Done)
}

func (c *coder) status(r *Status) {
	number(c, &r.Validator)
	c.time(&r.Sent)
	c.time(&r.Received)
	s := &r.Status
	number(c, &s.Notice)
	for i := range list(c, &s.Chains) {
		chain := &s.Chains[i]
		c.fixed(chain.ChainID[:])
		h := &chain.Heads
		c.heads(&h.LocalUnsafe, &h.CrossUnsafe, &h.CrossSafe, &h.Finalized, &chain.Posted)
		if optional(c, &chain.Rebuild) {
			c.json(chain.Rebuild)
		}
		if silent := c.flag(chain.Silent); c.reading {
			chain.Silent = silent
		}
	}
	c.fixed(s.Settlement.ChainID[:])
	c.heads(&s.Settlement.Head, &s.Settlement.Finalized)
	if silent := c.flag(s.Settlement.Silent); c.reading {
		s.Settlement.Silent = silent
	}
	if optional(c, &s.Halt) {
		c.json(s.Halt)
	}
	for i := range list(c, &s.Halts) {
		c.json(&s.Halts[i])
	}
}

func (c *coder) heads(heads ...**api.Block) {
	for _, head := range heads {
		if optional(c, head) {
			number(c, &(*head).Number)
			c.fixed((*head).Hash[:])
		}
	}
}
