package ethrpc

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/base/hedge"
	"github.com/meridian-network/belay/internal/base/intake"
)

const (
	// minAgentWait is added to twice what an agent usually takes, before the nodes are asked too. It is more than a
	// node gets, as the nodes' reply costs several times the CPU, and just when that may be short.
	minAgentWait = 100 * time.Millisecond
	// All chains publish at once, so the more there are, the later the last of their agents is heard.
	agentWaitPerChain, maxAgentWait = 5 * time.Millisecond, 600 * time.Millisecond
	// The nodes' replies are five times as long, so a few of them can fill a link that had room.
	// So the nodes are asked beside only maxBesideAgents late agents. Any other gets up to crowdedAgentWait more.
	maxBesideAgents, crowdedAgentWait = 2, 2 * time.Second
	// agentGrace is how much longer a late agent gets, once the nodes have failed.
	agentGrace = 500 * time.Millisecond
	// An agent that has failed maxAgentMisses blocks in a row, which the nodes served, is not asked for avoidAgent.
	maxAgentMisses = 2
	avoidAgent     = 5 * time.Second
)

func (l *Limits) agentWait() time.Duration {
	return min(max(minAgentWait, time.Duration(l.chains.Load())*agentWaitPerChain), maxAgentWait)
}

// besideAgent is one block's leave to ask the nodes while its agent may yet serve it.
type besideAgent struct {
	limits   *Limits
	transfer *intake.Transfer
	// lateSince is when it was first asked for.
	lateSince time.Time
	given     bool
}

// ask is the guard of the race.
func (b *besideAgent) ask() bool {
	if b.lateSince.IsZero() {
		b.lateSince = time.Now()
	}
	hasTurn := b.limits.besideAgents.Add(1) <= maxBesideAgents || time.Since(b.lateSince) >= crowdedAgentWait
	if b.given = hasTurn && b.transfer.MayRepeat(); !b.given {
		b.limits.besideAgents.Add(-1)
	}
	return b.given
}

func (b *besideAgent) end(nodesWon bool) {
	if b.transfer.End(nodesWon); b.given {
		b.limits.besideAgents.Add(-1)
	}
}

// agentConduct is how a chain's agent has served receipts.
type agentConduct struct {
	usualReceipts
	misses              atomic.Int32
	lastMiss, lastFalse atomic.Pointer[time.Time]
}

func within(d time.Duration, at *time.Time) bool { return at != nil && time.Since(*at) < d }

func (a *agentConduct) liedLately() bool { return within(avoidFalse, a.lastFalse.Load()) }

func (a *agentConduct) avoided() bool {
	return a.liedLately() || (a.misses.Load() >= maxAgentMisses && within(avoidAgent, a.lastMiss.Load()))
}

// AgentFirst is a [Chain] that asks the chain's agent for a block's logs before it asks the nodes.
type AgentFirst struct {
	*Chain
	// Expected, unless nil, reports whether some hashes are just those of another reading, which was verified. The agent's
	// receipts then need not be, which spares over half of the work. Such logs have only their hashes, as nothing else is
	// borne out: a log's hash does not tell its topics from its data. If the hashes differ, the block is read as usual.
	Expected func(header Header, hashes []common.Hash) bool
	// aside is set by a [Rereader]. An agent need not have the blocks that it asks for.
	aside bool
}

// recentBlocks is how far below its chain's head a block may be, for an agent to have it at hand.
const recentBlocks = 64

// Rereader is a [Chain] for blocks that a validator has already digested, as the log index and the record of transfers
// read them. It asks the agent for a recent one, since that happens most in an overload, which the nodes' replies would add to.
// A read for a client goes to the nodes, as only they have a ration.
type Rereader struct{ *Chain }

// Logs is [Chain.Logs].
func (c Rereader) Logs(ctx context.Context, header Header) (*Logs, error) {
	isRecentAt := func(n *Node) bool {
		head := n.lastHead.Load()
		return head != nil && header.Number+recentBlocks > head.header.Number
	}
	if IsForClient(ctx) || !slices.ContainsFunc(c.Nodes().Nodes, isRecentAt) {
		return c.Chain.Logs(ctx, header)
	}
	return AgentFirst{Chain: c.Chain, aside: true}.Logs(ctx, header)
}

// Logs is [Chain.Logs]. The nodes are asked as soon as the agent fails or is late, and the first to match the header wins.
// Only the nodes' error is returned, as nothing may be concluded from an agent's.
func (c AgentFirst) Logs(ctx context.Context, header Header) (*Logs, error) {
	agent := c.Agent()
	if agent == nil || !c.mayServe(agent) || header.ReceiptRoot == types.EmptyReceiptsHash {
		return c.Chain.Logs(ctx, header)
	}
	// Once the nodes have failed, an agent that hangs must not keep their error from the caller.
	racing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var agentErr, nodesErr error
	beside := &besideAgent{limits: c.limits, transfer: c.limits.Link.Begin()}
	alone := c.agentConduct.receiptsTime.patience(c.limits.agentWait())
	logs, err := hedge.Guarded(racing, 2, alone, beside.ask, func(ctx context.Context, k int, wait func(time.Duration)) (logs *Logs, _ error) {
		if k == 0 {
			logs, agentErr = c.logsFrom(ctx, agent, header, beside.transfer, alone, wait)
			return logs, agentErr
		}
		if logs, nodesErr = c.Chain.Logs(ctx, header); nodesErr != nil {
			time.AfterFunc(agentGrace, giveUp)
		}
		return logs, nodesErr
	})
	beside.end(err == nil && agentErr != nil)
	switch {
	case err == nil && c.aside && !errors.Is(agentErr, errFalse):
		return logs, nil
	case err == nil:
		c.noteAgent(agentErr)
		return logs, nil
	case nodesErr != nil:
		return nil, nodesErr
	}
	return nil, ctx.Err() // It ended before the nodes were asked.
}

// mayServe reports whether the agent is worth asking. Its status may have been lost on a narrow link, which can least afford the nodes' replies.
func (c *Chain) mayServe(agent *agentlink.Client) bool {
	return !c.agentConduct.avoided() && (agent.ServesReceipts() || agent.WasLate() && c.limits.Link.State().Narrow())
}

func (c AgentFirst) logsFrom(
	ctx context.Context, agent *agentlink.Client, header Header, transfer *intake.Transfer, alone time.Duration, wait func(time.Duration),
) (*Logs, error) {
	newFlow := func() *flow {
		return c.newFlowOf(&c.agentConduct.usualReceipts, agentBytesTotal, alone, wait, func(int) {})
	}
	if logs := c.logsOfDraft(ctx, header, transfer, newFlow()); logs != nil {
		return logs, nil
	}
	fetch := func(read func(io.Reader) (*Logs, error)) (*Logs, error) {
		wait(alone) // An earlier stream has put the nodes off.
		flow := newFlow()
		defer flow.end()
		stream, err := transfer.Open(ctx, func(ctx context.Context) (io.ReadCloser, error) { return agent.Receipts(ctx, header.Hash) })
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		logs, err := read(flow.of(stream))
		if err == nil {
			readEnd(flow)
			flow.served()
		}
		return logs, err
	}
	if c.Expected != nil {
		logs, err := fetch(func(stream io.Reader) (*Logs, error) { return c.readExpected(ctx, header, stream) })
		if !errors.Is(err, errUnexpected) {
			return logs, err
		}
	}
	return fetch(func(stream io.Reader) (*Logs, error) { return c.ReadCompact(ctx, header, stream) })
}

var errUnexpected = errors.New("the logs are not those expected")

func (c AgentFirst) readExpected(ctx context.Context, header Header, stream io.Reader) (*Logs, error) {
	hashes, err := c.hashCompact(ctx, stream)
	if err != nil {
		return nil, err
	} else if !c.Expected(header, hashes) {
		return nil, errUnexpected
	}
	return &Logs{Hashes: hashes, OnlyHashes: true}, nil
}

// readEnd follows a stream's end mark. Its connection is used again only if the reply's own end has been read.
func readEnd(stream io.Reader) { _, _ = stream.Read(make([]byte, 1)) }

// noteAgent is given the agent's failure, or nil, for a block that somebody has served.
func (c *Chain) noteAgent(err error) {
	conduct := &c.agentConduct
	if err == nil {
		conduct.misses.Store(0)
		agentBlocksTotal.Inc()
		return
	}
	// On a tight link a few lost packets can cost an agent the race, and the nodes' replies would then lose it more.
	if !errors.Is(err, context.Canceled) || !c.limits.Link.State().Tight() {
		conduct.misses.Add(1)
		conduct.lastMiss.Store(new(time.Now()))
	}
	agentMissesTotal.Inc()
	if errors.Is(err, errFalse) {
		c.logger.Warn("the agent served false receipts", "error", err)
		conduct.lastFalse.Store(new(time.Now()))
	}
}
