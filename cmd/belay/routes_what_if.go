package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// paceBlocks is over how many of a chain's newest blocks its block time is measured.
const paceBlocks = 32

func whatIfCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "what-if [AGE...]",
		Short: "Show, for several least ages, the wait that each adds and the past cascades that it would have stopped",
		Long: `Show, for several least ages, the wait that each adds and the past cascades that it would have stopped.

It reads the notices that the cluster keeps, and changes nothing. An age stops a rollback whose blocks span less than
that age. It takes the span from the rollback's depth, and the chain's present block time. It assumes that every
message was checked, and so that no block consumed from one of its own timestamp.`,
		Example: "  belay routes what-if\n  belay routes what-if --to 908 8s 12s 1m",
		Args:    cobra.ArbitraryArgs,
	}
	to := new(chainFlag)
	cmd.Flags().Var(to, "to", "count only what this chain lost, as if only the routes to it had the age")
	return asking(cmd, func(ctx context.Context, c *client.Client, r *remote, args []string) error {
		ages, err := parseAges(args)
		if err != nil {
			return err
		}
		past, err := readPast(ctx, c, to.id)
		if err != nil {
			return err
		}
		result := past.whatIf(ages)
		return r.show(result, func() { r.whatIf(result, to.id) })
	})
}

func parseAges(args []string) (ages []hexutil.Uint64, _ error) {
	if len(args) == 0 {
		return []hexutil.Uint64{2, 4, 6, 12, 30, 60}, nil
	}
	for _, text := range args {
		age, err := parseAge(text)
		if err != nil {
			return nil, misuse("the age %q: %w", text, err)
		}
		ages = append(ages, age)
	}
	slices.Sort(ages)
	return slices.Compact(ages), nil
}

// past has the cascades that reached another chain than their cause's, or else that reached one chain.
type past struct {
	to       message.ChainID
	cascades map[api.ChainBlock]*pastCascade
	// blockTimes has each chain's, in seconds, unless it has too few blocks that are not final.
	blockTimes map[message.ChainID]float64
}

// pastCascade sums up the notices that have one block at fault.
type pastCascade struct {
	cause api.Cause
	// depth counts the blocks that the chain at fault lost. blocks and messages are what the others lost.
	depth, blocks, messages uint64
}

func readPast(ctx context.Context, c *client.Client, to message.ChainID) (*past, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	isTo := func(chain api.ChainStatus) bool { return chain.ChainID == to }
	if to != (message.ChainID{}) && !slices.ContainsFunc(status.Chains, isTo) {
		return nil, misuse("the cluster has no chain %v", to)
	}
	p := &past{to: to, cascades: map[api.ChainBlock]*pastCascade{}, blockTimes: map[message.ChainID]float64{}}
	for _, chain := range status.Chains {
		if err := p.measure(ctx, c, chain); err != nil {
			return nil, err
		}
	}
	_, _, err = eachNotice(ctx, c, status, cursorBefore(status, math.MaxUint64), func(notice api.Notice) error {
		p.add(notice)
		return nil
	})
	return p, err
}

func (p *past) measure(ctx context.Context, c *client.Client, chain api.ChainStatus) error {
	head, final := chain.Heads.LocalUnsafe, chain.Heads.Finalized
	if head == nil || final == nil || head.Number < final.Number+2 {
		return nil
	}
	blocks := min(head.Number-final.Number-1, paceBlocks)
	newer, err := c.BlockByNumber(ctx, chain.ChainID, head.Number)
	if err != nil {
		return err
	}
	older, err := c.BlockByNumber(ctx, chain.ChainID, head.Number-blocks)
	if err == nil && older.Timestamp > 0 && newer.Timestamp >= older.Timestamp {
		p.blockTimes[chain.ChainID] = float64(newer.Timestamp-older.Timestamp) / float64(blocks)
	}
	return err
}

func (p *past) add(notice api.Notice) {
	cascade := p.cascades[notice.Fault]
	if cascade == nil {
		cascade = &pastCascade{cause: notice.Cause}
		p.cascades[notice.Fault] = cascade
	}
	for _, fall := range notice.Chains {
		blocks := api.Notice{Chains: []api.Fall{fall}}.BlocksReplaced()
		switch {
		case fall.ChainID == notice.Fault.ChainID && blocks > 0 && fall.FirstReplaced.Number >= notice.Fault.Block.Number:
			cascade.depth = max(cascade.depth, fall.LastReplaced.Number-notice.Fault.Block.Number+1)
		case p.to == message.ChainID{} || p.to == fall.ChainID:
			cascade.blocks, cascade.messages = cascade.blocks+blocks, cascade.messages+uint64(fall.MessagesLost)
		}
	}
}

// leastAge returns the shortest age that would have stopped a cascade. stoppable is false if no age is known to.
func (p *past) leastAge(fault api.ChainBlock) (seconds hexutil.Uint64, stoppable bool) {
	switch c := p.cascades[fault]; c.cause {
	case api.CauseInvalidMessage: // Such a block is never cross-unsafe, which any age demands.
		return 1, true
	case api.CauseRollback, api.CauseSettlementConflict, api.CauseAbandoned:
		blockTime, known := p.blockTimes[fault.ChainID]
		return hexutil.Uint64(math.Ceil(float64(c.depth-1)*blockTime)) + 1, c.depth == 1 || (c.depth > 1 && known)
	default:
		return 0, false
	}
}

// whatIf is the command's result. Its ages and waits are in seconds.
type whatIf struct {
	losses
	Ages []ageOutcome `json:"ages"`
	// Enough is the shortest age that would have stopped all that any would have. Unstoppable counts the other cascades.
	Enough      hexutil.Uint64 `json:"enough"`
	Unstoppable hexutil.Uint64 `json:"unstoppable"`
}

type ageOutcome struct {
	MinAge hexutil.Uint64 `json:"minAge"`
	// MaxWait is how long a message waits at most, while the chains keep pace.
	MaxWait hexutil.Uint64 `json:"maxWait"`
	Stopped losses         `json:"stopped"`
}

type losses struct {
	Cascades hexutil.Uint64 `json:"cascades"`
	Blocks   hexutil.Uint64 `json:"blocks"`
	Messages hexutil.Uint64 `json:"messages"`
}

func (l *losses) add(c *pastCascade) {
	l.Cascades, l.Blocks, l.Messages = l.Cascades+1, l.Blocks+hexutil.Uint64(c.blocks), l.Messages+hexutil.Uint64(c.messages)
}

func (p *past) whatIf(ages []hexutil.Uint64) (result whatIf) {
	var slowest float64
	for _, blockTime := range p.blockTimes {
		slowest = max(slowest, blockTime)
	}
	for _, age := range ages {
		result.Ages = append(result.Ages, ageOutcome{MinAge: age, MaxWait: age + min(age, 1)*hexutil.Uint64(math.Ceil(2*slowest))})
	}
	for fault, cascade := range p.cascades {
		if cascade.blocks == 0 {
			continue
		}
		result.add(cascade)
		least, stoppable := p.leastAge(fault)
		if !stoppable {
			result.Unstoppable++
			continue
		}
		result.Enough = max(result.Enough, least)
		for k := range result.Ages {
			if result.Ages[k].MinAge >= least {
				result.Ages[k].Stopped.add(cascade)
			}
		}
	}
	return result
}

func (o *output) whatIf(result whatIf, to message.ChainID) {
	whom, flag := "another chain", ""
	if to != (message.ChainID{}) {
		whom, flag = o.chainText(to), fmt.Sprint(" --to ", to)
	}
	if result.Cascades == 0 {
		o.line("No cascade has reached %s, among the notices that are kept.", whom)
	} else {
		o.line("Cascades that have reached %s, among the notices that are kept: %d.", whom, uint64(result.Cascades))
	}
	if result.Unstoppable > 0 {
		o.line("No age is known to stop %d of them, as none stops a void, a cycle or a reorganization of settlement.", uint64(result.Unstoppable))
	}
	if result.Enough > 0 {
		o.line("The shortest age that would have stopped the most: belay routes set%s --min-age %s", flag, ageText(result.Enough))
	}
	o.line("")
	o.row("AGE", "A MESSAGE WAITS UP TO", "CASCADES STOPPED", "BLOCKS SAVED", "MESSAGES IN THOSE")
	of := func(part, whole hexutil.Uint64) string { return fmt.Sprintf("%d of %d", uint64(part), uint64(whole)) }
	for _, a := range result.Ages {
		o.row(time.Duration(a.MinAge)*time.Second, time.Duration(a.MaxWait)*time.Second,
			of(a.Stopped.Cascades, result.Cascades), of(a.Stopped.Blocks, result.Blocks), of(a.Stopped.Messages, result.Messages))
	}
}
