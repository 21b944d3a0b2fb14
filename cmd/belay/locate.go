package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// locate returns the message that a transaction's log makes. The index counts all logs of its block.
func locate(ctx context.Context, c *client.Client, chainText, hashText, indexText string) (message.Message, error) {
	chain, chainErr := parseChain(ctx, chainText)
	hash, hashErr := parseTransaction(hashText)
	index, indexErr := parseNumber("log index", indexText)
	if err := errors.Join(chainErr, hashErr, indexErr); err != nil {
		return message.Message{}, err
	}
	for skip := uint64(0); ; {
		report, err := insist(ctx, func() (api.TransactionReport, error) { return c.Transaction(ctx, chain, hash, skip) })
		if err != nil {
			return message.Message{}, err
		}
		if len(report.Messages) == 0 {
			return message.Message{}, fmt.Errorf("the nodes of chain %v know no logs of transaction %v", chain, hash)
		}
		first := uint64(report.Messages[0].LogIndex) - skip
		if last := first + uint64(report.Logs) - 1; index < first || index > last {
			return message.Message{}, fmt.Errorf("the transaction has its block's logs %d to %d, not %d", first, last, index)
		}
		if k := index - first - skip; k < uint64(len(report.Messages)) {
			return ownMessage(report.Block, report.Messages[k])
		}
		skip = index - first
	}
}

// ownMessage returns the message that a log makes. One that consumes a message is itself another.
func ownMessage(in *api.BlockReport, log api.MessageReport) (m message.Message, err error) {
	switch {
	case log.Message == nil:
		return m, errors.New("that log is malformed, and makes its block invalid")
	case log.Role == api.Sent:
		return *log.Message, nil
	}
	m.Identifier.Position = message.Position{ChainID: in.ChainID, BlockNumber: in.Block.Number, Timestamp: uint64(in.Timestamp), LogIndex: uint32(log.LogIndex)}
	m.Identifier.Origin, m.PayloadHash = message.Inbox, message.PayloadHash(log.Message.Event())
	return m, nil
}
