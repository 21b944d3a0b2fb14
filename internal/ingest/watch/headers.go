package watch

import (
	"cmp"
	"context"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/internal/verdict"
)

// The core takes a block's timestamp only from its header's RLP. The gate's branches do not hold that, which would
// take 15 times their memory. So it is put into a record just before the record is proposed.

// rawHeadersSlack is how many agreed blocks keep their RLP, for rivals and for peers whose state is older.
const rawHeadersSlack = 64

// withHeaders returns a record with the headers that the core needs of it. It may then report fewer blocks.
func (w *Watcher) withHeaders(ctx context.Context, state *safety.State, record safety.Record) (_ safety.Record, err error) {
	switch r := record.(type) {
	case *safety.Head:
		head := *r
		return &head, w.addHeaders(ctx, state.Chain(w.index), &head)
	case *safety.SendBack:
		back := *r
		return &back, w.addHeaders(ctx, state.Chain(w.index), &back.Head)
	}
	return record, nil
}

func (w *Watcher) addHeaders(ctx context.Context, c safety.Chain, head *safety.Head) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	whole, roomBytes := safety.Run{Parent: head.Base, Headers: head.Headers}, w.Batcher.RecordBytes()
	part, err := w.leadingHeaders(ctx, c, whole, &roomBytes)
	if err != nil {
		return err
	}
	head.Headers = part.Headers
	if len(part.Headers) < len(whole.Headers) {
		head.Beyond, head.Further = cmp.Or(head.Beyond, whole.Block(len(whole.Headers)-1)), nil
	}
	if head.Further != nil {
		head.Further, err = w.leadingHeaders(ctx, c, *head.Further, &roomBytes)
	}
	return err
}

// leadingHeaders returns as much of a run as there are headers and room for. It fails if it can get none that it needs.
func (w *Watcher) leadingHeaders(ctx context.Context, c safety.Chain, run safety.Run, roomBytes *int) (*safety.Run, error) {
	part, gotAny := &safety.Run{Parent: run.Parent}, false
	for k, header := range run.Headers {
		if *roomBytes <= 0 {
			break
		}
		if b := run.Block(k); c.TimeOf(b) == 0 {
			var err error
			header.RLP, header.Time, err = w.source.RawHeader(ctx, b)
			if err != nil && !gotAny {
				return nil, err
			} else if err != nil {
				break
			}
			*roomBytes, gotAny = *roomBytes-len(header.RLP), true
		}
		part.Headers = append(part.Headers, header)
	}
	return part, nil
}

// forgetAgreedHeaders drops the RLP that no record needs any more.
func (w *Watcher) forgetAgreedHeaders(agreed verdict.Agreed) {
	if top := agreed.Replaceable(); top >= w.forgottenBelow+2*rawHeadersSlack {
		w.forgottenBelow = top - rawHeadersSlack
		w.source.RawHeaders().ForgetBelow(w.forgottenBelow)
	}
}

// withRawHeaders adds the RLP of the relayed blocks, as the asker cannot ask the nodes for that.
func (w *Watcher) withRawHeaders(replies verdict.Relayed) verdict.Relayed {
	if w.index == verdict.OfSettlement {
		return replies
	}
	added := map[api.Block]bool{}
	for _, reply := range replies.Replies {
		for _, relayed := range slices.Backward(reply.Headers) {
			if b := relayed.Block(); !added[b] {
				added[b] = true
				if header, _ := w.source.RawHeaders().Get(b); header != nil {
					replies.RawHeaders = append(replies.RawHeaders, header)
				}
			}
		}
	}
	return replies
}

// reportAnchor has the header of the chain's anchor agreed, if it is still wanted.
func (w *Watcher) reportAnchor(ctx context.Context) {
	wanted := func() bool { return w.index != verdict.OfSettlement && w.Replica.Load().Chain(w.index).AnchorUnread() }
	for pause := w.turnWait(); wanted() && sleep.For(ctx, pause); pause = min(2*pause+failurePause, idlePace) {
		asking, cancel := context.WithTimeout(ctx, pollTimeout)
		header, _, err := w.source.RawHeader(asking, w.Replica.Load().Network().Chains[w.index].Anchor)
		cancel()
		record := &safety.AnchorHeader{Chain: uint32(w.index), RLP: header}
		if err == nil {
			_, err = w.Replica.Load().Apply(record)
		}
		if err == nil {
			err = w.Batcher.Append(ctx, record)
		}
		if err != nil {
			w.logger.Debug("could not report the anchor's header", "error", err)
		}
	}
}
