package clients

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/truth"
)

// readStatus also asks for the latest notice as soon as a status shows it.
func (c *client) readStatus(ctx context.Context) {
	var s record.Status
	call, ok := c.read(ctx, &s, "belay_status")
	if !ok {
		return
	}
	s.Call = call
	c.recorder.Write(func(r *record.Record) { r.Statuses = append(r.Statuses, s) })
	c.mu.Lock()
	before := c.latest[s.Validator]
	if before.Sent < s.Sent {
		c.latest[s.Validator] = s
	}
	c.mu.Unlock()
	if s.Notice > before.Notice {
		c.readNoticesUpTo(ctx, uint64(before.Notice), uint64(s.Notice))
	}
	for _, chain := range s.Chains {
		c.world.Obey(chain.ChainID, chain.Rebuild)
	}
}

// Agree tells whether every validator, asked since the calm began, has shown a truth that fits.
// It notes in agreed those that have.
func (cs *Clients) Agree(calm record.Calm, fits func(*truth.View) bool, agreed map[string]bool) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.world.Look(func(t *truth.Truth, _ []common.Hash) {
		for name, s := range cs.latest {
			for _, v := range t.During(s.Sent, s.Received) {
				if s.Sent >= calm.From && fits(v) && v.Agrees(&s) {
					agreed[name] = true
				}
			}
		}
	})
	return len(agreed) == len(cs.all)
}

// AllShow tells whether every validator's latest status was asked since a time, and fits.
func (cs *Clients) AllShow(since record.Time, fits func(record.Status) bool) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return !slices.ContainsFunc(cs.all, func(c *client) bool {
		s := cs.latest[c.validator.Name]
		return s.Sent < since || !fits(s)
	})
}

// Leader gives the name of a validator that some validator takes for the leader, if any does.
func (cs *Clients) Leader(ctx context.Context) string {
	var node struct{ Leader string }
	pick(cs.voters).read(ctx, &node, "belay_node")
	return node.Leader
}

func (c *client) readSomething(ctx context.Context) {
	switch rand.IntN(8) {
	case 0:
		g := record.Gate{Source: pick(record.Chains)}
		if call, ok := c.read(ctx, &g, "belay_gate", pick(record.Chains), []record.ChainID{g.Source}); ok {
			g.Call = call
			c.recorder.Write(func(r *record.Record) { r.Gates = append(r.Gates, g) })
		}
	case 1:
		c.readFailsafe(ctx)
	case 2:
		c.readSupervisor(ctx)
	case 3:
		c.mu.Lock()
		latest := uint64(c.latest[c.validator.Name].Notice)
		c.mu.Unlock()
		if rand.IntN(8) == 0 {
			c.readNotices(ctx, rand.Uint64N(latest+1))
		}
	default:
		var hash common.Hash
		var chain record.ChainID
		c.world.Look(func(t *truth.Truth, decoys []common.Hash) {
			b := anyBlock(t, decoys)
			chain, hash = b.Chain, b.Hash
		})
		c.readBlock(ctx, chain, hash)
	}
}

func (c *client) readFailsafe(ctx context.Context) {
	var enabled bool
	if call, ok := c.read(ctx, &enabled, "admin_getFailsafeEnabled"); ok {
		c.recorder.Write(func(r *record.Record) {
			r.Failsafes = append(r.Failsafes, record.Failsafe{Call: call, Enabled: enabled})
		})
	}
}

func (c *client) readBlock(ctx context.Context, chain record.ChainID, hash common.Hash) {
	report := record.BlockReport{Asked: hash}
	// The API lets a chain ID be decimal too.
	if call, ok := c.read(ctx, &report, "belay_block", strconv.Itoa(int(chain)), hash); ok {
		report.Call = call
		c.recorder.Write(func(r *record.Record) { r.Reports = append(r.Reports, report) })
	}
}

// opBlock is a block as the OP Stack writes it, with a plain number.
type opBlock struct {
	Number uint64
	Hash   common.Hash
}

func (c *client) readSupervisor(ctx context.Context) {
	var answer struct {
		opBlock
		Derived opBlock
		Chains  map[string]struct{ LocalUnsafe, CrossUnsafe, LocalSafe, Safe, Finalized opBlock }
	}
	method := "supervisor_" + pick([]string{"syncStatus", "localUnsafe", "localSafe", "crossSafe", "finalized", "finalizedL1"})
	params := []any{pick(record.Chains)}
	if method == "supervisor_syncStatus" || method == "supervisor_finalizedL1" {
		params = nil
	}
	call, ok := c.read(ctx, &answer, method, params...)
	if !ok {
		return
	}
	note := func(b opBlock, level record.Level, posted bool) {
		head := record.Head{Call: call, Method: method, Level: level, Posted: posted}
		head.Block = record.Ref{Number: hexutil.Uint64(b.Number), Hash: b.Hash}
		c.recorder.Write(func(r *record.Record) { r.Heads = append(r.Heads, head) })
	}
	switch method {
	case "supervisor_localUnsafe":
		note(answer.opBlock, record.LocalUnsafe, false)
	case "supervisor_localSafe":
		note(answer.Derived, record.LocalUnsafe, true)
	case "supervisor_crossSafe":
		note(answer.Derived, record.CrossSafe, false)
	case "supervisor_finalized", "supervisor_finalizedL1":
		note(answer.opBlock, record.Finalized, false)
	}
	for _, chain := range answer.Chains {
		note(chain.LocalSafe, record.LocalUnsafe, true)
		for level, b := range []opBlock{chain.LocalUnsafe, chain.CrossUnsafe, chain.Safe, chain.Finalized} {
			note(b, record.Level(level), false)
		}
	}
}

// AskExposures asks what each block that is not final would take with it. The world must be frozen and agreed on.
func (cs *Clients) AskExposures(ctx context.Context) {
	v := cs.world.Now()
	cs.everywhere(func(c *client) {
		for chain, head := range v.Canonical {
			for _, b := range head.Above(v.Level[record.Finalized][chain].Number) {
				e := record.Exposure{Asked: b.Hash}
				if call, ok := c.read(ctx, &e, "belay_exposure", chain, hexutil.Uint64(b.Number)); ok {
					e.Call = call
					c.recorder.Write(func(r *record.Record) { r.Exposures = append(r.Exposures, e) })
				}
			}
		}
	})
}

// AskAbout has every validator report on some blocks again and again, as fast as it can, until the context ends.
func (cs *Clients) AskAbout(until context.Context, blocks []*truth.Block) {
	cs.everywhere(func(c *client) {
		for until.Err() == nil {
			b := pick(blocks)
			c.readBlock(context.WithoutCancel(until), b.Chain, b.Hash)
		}
	})
}
