package watch

import (
	"context"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// TakeoversIn returns the takeovers in a settlement block that an operator has signed, in order, and each once.
func TakeoversIn(ctx context.Context, from *ethrpc.Chain, state *safety.State, header ethrpc.Header) ([]safety.SignedTakeover, error) {
	_, takeovers, err := postedIn(ctx, from, state, header, func(message.ChainID) int { return 0 })
	return takeovers, err
}

// postedIn reads those takeovers, and the block's batches, from the same receipts.
func postedIn(
	ctx context.Context, from *ethrpc.Chain, state *safety.State, header ethrpc.Header, wanted func(message.ChainID) int,
) (batches []ethrpc.Batch, takeovers []safety.SignedTakeover, err error) {
	search := &ethrpc.LogSearch{Topic: state.TakeoverTopic(), Accepts: func(data []byte) bool {
		_, genuine := state.ParseTakeover(data)
		return genuine
	}}
	batches, logs, err := from.BatchesAndLogs(ctx, header, state.Network().Inbox, wanted, search)
	for _, data := range logs {
		takeover, _ := state.ParseTakeover(data)
		takeovers = append(takeovers, takeover)
	}
	return batches, takeovers, err
}
