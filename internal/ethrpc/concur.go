package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
)

// ErrNoAgreement is wrapped when too few of a chain's nodes give the same answer.
var ErrNoAgreement = errors.New("too few nodes agree")

// FinalHeader returns the ancestor of a final block at a number, without walking the
// links between them. No hash proves the answer, so enough nodes to agree must give it,
// and each must show final on its branch both before and after.
func (c *Chain) FinalHeader(ctx context.Context, number uint64, final api.Block) (Header, error) {
	if number > final.Number {
		return Header{}, fmt.Errorf("block %d is not an ancestor of %v", number, final)
	}
	return c.Nodes().concur(ctx, func(ctx context.Context, n *Node) (Header, error) {
		return ask(ctx, n.headers, func(conn *conn) (Header, error) {
			if err := conn.shows(final); err != nil {
				return Header{}, err
			}
			header, err := conn.headerAt(number)
			if err != nil {
				return Header{}, err
			}
			return header, conn.shows(final)
		})
	})
}

// AgreedAt returns the header that enough nodes to agree show at a number. If they differ, it asks once more, as some may only be trailing.
func (c *Chain) AgreedAt(ctx context.Context, number uint64) (Header, error) {
	read := func(ctx context.Context, n *Node) (Header, error) { return n.headerAt(ctx, number) }
	header, err := c.Nodes().concur(ctx, read)
	if errors.Is(err, ErrNoAgreement) && sleep.For(ctx, askAgainAfter) {
		return c.Nodes().concur(ctx, read)
	}
	return header, err
}

// Concurred returns the highest block that enough nodes to agree have reached, by a tag
// such as [Node.Head] or [Node.Finalized]. It asks every node, and waits for the
// slowest, so it suits a command and not a running validator.
func (c *Chain) Concurred(ctx context.Context, tag func(*Node, context.Context) (Header, error)) (Header, error) {
	set := c.Nodes()
	tagged, errs := make([]Header, len(set.Nodes)), make([]error, len(set.Nodes))
	var asking sync.WaitGroup
	for i, n := range set.Nodes {
		asking.Go(func() { tagged[i], errs[i] = tag(n, ctx) })
	}
	asking.Wait()
	var numbers []uint64
	for i, header := range tagged {
		if errs[i] == nil {
			numbers = append(numbers, header.Number)
		}
	}
	slices.SortFunc(numbers, func(a, b uint64) int { return cmp.Compare(b, a) })
	// A node on another branch may be among the highest, so lower numbers get their turn.
	err := errors.Join(errs...)
	for _, number := range numbers[min(len(numbers), set.Config.MustAgree()-1):] {
		var header Header
		header, err = set.concur(ctx, func(ctx context.Context, n *Node) (Header, error) {
			if i := slices.Index(set.Nodes, n); errs[i] != nil || tagged[i].Number < number {
				return Header{}, cmp.Or(errs[i], fmt.Errorf("%s has not reached block %d", n.Name(), number))
			}
			return n.headerAt(ctx, number)
		})
		if err == nil {
			return header, nil
		}
	}
	return Header{}, err
}

// concur asks every node at once, and returns the first header that enough of them give.
// Its error wraps [ErrNotFound] only if so many lack the block that the rest cannot agree.
func (set *NodeSet) concur(ctx context.Context, read func(context.Context, *Node) (Header, error)) (Header, error) {
	type answer struct {
		node   *Node
		header Header
		err    error
	}
	answers, awaited := make(chan answer, len(set.Nodes)), slices.Clone(set.Nodes)
	for _, n := range set.Nodes {
		// The slower reads are left to finish, since ending one would close its connection.
		go func() {
			header, err := read(ctx, n)
			answers <- answer{n, header, err}
		}()
	}
	votes, agree := map[Header]int{}, set.Config.MustAgree()
	var lacking, failed []error
	mayAnswer := func(n *Node) bool { return !n.isOverdue() }
	for range set.Nodes {
		if errors.Is(errors.Join(failed...), ErrRationed) && !slices.ContainsFunc(awaited, mayAnswer) {
			break // The caller will have more of the ration long before a node that hangs is given up on.
		}
		a := <-answers
		awaited = slices.DeleteFunc(awaited, func(n *Node) bool { return n == a.node })
		switch {
		case errors.Is(a.err, ErrNotFound):
			if lacking = append(lacking, a.err); len(set.Nodes)-len(lacking) < agree {
				return Header{}, errors.Join(lacking...)
			}
		case a.err != nil:
			failed = append(failed, a.err)
		default:
			if votes[a.header]++; votes[a.header] == agree {
				return a.header, nil
			}
		}
	}
	return Header{}, errors.Join(append(failed, fmt.Errorf("%w: %d of %d must", ErrNoAgreement, agree, len(set.Nodes)))...)
}
