package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
)

// poster takes a chain's batches as the core does: in settlement's order, and only those that extend the settled head.
// It judges no messages, so where the core would stop at an invalid block, it stops at one that the chain's nodes do not show.
type poster struct {
	*ethrpc.Chain
	settlement *settlementReader
	// head is the nodes' head, once it has been asked for. shown has their blocks, as far as those have been read.
	head  *ethrpc.Header
	shown branch
	settled
}

// settled is what a chain's batches come to.
type settled struct {
	// origin is the block that the first batch to count follows. begun is false if there is no such batch.
	origin api.Block
	begun  bool
	// batches has all that were read, oldest first.
	batches []taken
}

// taken is a batch, and what came of it.
type taken struct {
	posted
	// counted is set if it extended the settled head, and after is the number of that head afterwards.
	counted bool
	after   uint64
}

func newPoster(chain config.Chain, settlement *settlementReader, logger *slog.Logger) *poster {
	return &poster{Chain: ethrpc.New(chain, logger), settlement: settlement, shown: branch{}}
}

// replay takes all the batches that have been read.
//
// Settlement does not say where a chain's batches began, so the oldest is believed. But if a later one begins lower,
// either that is a repeat, or the oldest had skipped blocks. The chain's next batches show which.
func (p *poster) replay(ctx context.Context) error {
	batches := slices.Clone(p.settlement.batches[p.Nodes().Config.ID])
	slices.Reverse(batches)
	var ways []settled
	for _, b := range batches {
		if len(ways) > 0 && b.parent().Number >= ways[len(ways)-1].origin.Number {
			continue
		}
		if onBranch, err := p.shows(ctx, b.parent()); err != nil {
			return err
		} else if !onBranch {
			continue
		}
		way, err := p.settle(ctx, b.parent(), batches)
		if err != nil {
			return err
		}
		ways = append(ways, way)
	}
	if len(ways) == 0 {
		p.settled = settled{}
		for _, b := range batches {
			p.batches = append(p.batches, taken{posted: b})
		}
		return nil
	}
	return cmp.Or(p.believeOneOf(ways), p.followsUnshown())
}

// followsUnshown fails if there are earlier batches, of blocks that the nodes no longer have, and those do not lead to the origin.
// The first batch that can be compared with the nodes may then have skipped blocks.
func (p *poster) followsUnshown() error {
	var first uint64
	reached := map[api.Block]bool{}
	for _, b := range p.batches {
		if b.counted {
			break
		}
		if _, shown := p.shown[b.First-1]; first == 0 && !shown && b.First <= p.origin.Number {
			first, reached[b.parent()] = b.First, true
		}
		for k := 0; reached[b.parent()] && k < len(b.Hashes); k++ {
			reached[api.Block{Number: b.First + uint64(k), Hash: b.Hashes[k]}] = true
		}
	}
	if first > 0 && !reached[p.origin] {
		return fmt.Errorf("its batches from block %d on do not lead to its block %d, and its nodes lack the blocks to compare them with. Give nodes that have them",
			first, p.origin.Number)
	}
	return nil
}

// believeOneOf takes the way that settles most, unless the chain has since posted on another.
func (p *poster) believeOneOf(ways []settled) error {
	p.settled = ways[0]
	for _, way := range ways {
		if way.batches[way.newest()].after >= p.batches[p.newest()].after {
			p.settled = way
		}
	}
	for _, way := range ways {
		if way.newest() > p.newest() {
			return fmt.Errorf("it has posted batches from block %d on, and then from block %d on, and either may be the ones that count. Try again once it has posted more",
				p.origin.Number+1, way.origin.Number+1)
		}
	}
	return nil
}

// settle takes batches, oldest first, from a settled head.
func (p *poster) settle(ctx context.Context, origin api.Block, batches []posted) (settled, error) {
	s, head := settled{origin: origin, begun: true}, origin
	for _, b := range batches {
		counted := b.parent() == head
		for k := 0; counted && k < len(b.Hashes); k++ {
			next := api.Block{Number: head.Number + 1, Hash: b.Hashes[k]}
			if onBranch, err := p.shows(ctx, next); err != nil {
				return s, err
			} else if !onBranch {
				break
			}
			head = next
		}
		s.batches = append(s.batches, taken{b, counted, head.Number})
	}
	return s, nil
}

// shows reports whether a block is on the nodes' branch. It reads the next ones too, which are about to be asked for.
func (p *poster) shows(ctx context.Context, b api.Block) (bool, error) {
	if p.head == nil {
		head, err := p.Concurred(ctx, (*ethrpc.Node).Head)
		if err != nil {
			return false, err
		}
		p.head = &head
	}
	if hash, known := p.shown[b.Number]; known || b.Number > p.head.Number {
		return known && hash == b.Hash, nil
	}
	top, err := p.AgreedAt(ctx, min(b.Number+blocksPerStep, p.head.Number))
	if err == nil {
		err = walkBack(ctx, p.Chain, top, top.Number-b.Number, func(header ethrpc.Header) (bool, error) {
			p.shown[header.Number] = header.Hash
			return false, nil
		})
	}
	if errors.Is(err, ethrpc.ErrNotFound) { // A node may have dropped its oldest blocks.
		return false, nil
	}
	return p.shown[b.Number] == b.Hash, err
}

// timeOfChild returns the timestamp of the block above a number, or ifNone.
func (p *poster) timeOfChild(ctx context.Context, number, ifNone uint64) (uint64, error) {
	child, err := p.AgreedAt(ctx, number+1)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return ifNone, nil
	}
	return child.Time, err
}

// finalized returns the settled head as of settlement's finalized block.
func (p *poster) finalized() uint64 {
	for _, b := range slices.Backward(p.batches) {
		if b.in <= p.settlement.final.Number {
			return b.after
		}
	}
	return p.origin.Number
}

// since returns the last final settlement block that posts nothing above an anchor.
func (p *poster) since(anchor api.Block) uint64 {
	k := slices.IndexFunc(p.batches, func(b taken) bool { return b.counted && b.continues(anchor) })
	if k < 0 { // A configuration may declare an anchor that was never posted.
		k = slices.IndexFunc(p.batches, func(b taken) bool { return b.continues(anchor) })
	}
	if k < 0 {
		return p.settlement.final.Number
	}
	return min(p.batches[k].in-1, p.settlement.final.Number)
}

// newest returns the index of the last batch that counted.
func (s settled) newest() int {
	k := len(s.batches) - 1
	for !s.batches[k].counted {
		k--
	}
	return k
}

// misleading returns a batch that settled nothing above an anchor, but that a cluster which begins there would count.
// It looks at all of them, whatever settlement's anchor: a restored cluster may come to read earlier blocks than that.
func (s settled) misleading(anchor api.Block) *taken {
	for _, b := range s.batches {
		if b.continues(anchor) && (b.after < anchor.Number || b.after == anchor.Number && !b.counted) {
			return &b
		}
	}
	return nil
}
