package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/config/provision"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// locate builds the message for a transaction's log, from what the chain's node says of it.
func (f *checkFlags) locate(ctx context.Context, r *remote, chainText, tx, indexText string) (message.Message, error) {
	id, chainErr := parseChain(chainText)
	index, indexErr := parseNumber("log index", indexText)
	cfg, configErr := r.config()
	if err := errors.Join(chainErr, indexErr, configErr); err != nil {
		return message.Message{}, err
	}
	if !common.IsHexHash(tx) {
		return message.Message{}, misuse("%q is not a transaction's hash", tx)
	}
	chain := &config.Chain{ID: id, Nodes: []string{f.chainNode}}
	if f.chainNode == "" {
		chain = cfg.Network.Find(id)
	}
	if chain == nil {
		return message.Message{}, misuse("give a node of chain %v with --chain-rpc, or a --config that has the chain", id)
	}
	return messageOfLog(ctx, *chain, common.HexToHash(tx), index)
}

type transactionLog struct {
	Index     hexutil.Uint64 `json:"logIndex"`
	BlockHash common.Hash    `json:"blockHash"`
	Address   common.Address `json:"address"`
	Topics    []common.Hash  `json:"topics"`
	Data      hexutil.Bytes  `json:"data"`
}

func messageOfLog(ctx context.Context, chain config.Chain, tx common.Hash, index uint64) (m message.Message, err error) {
	var log transactionLog
	for _, url := range chain.URLs() { // Any node will do, since Belay checks what it says.
		if log, err = findLog(ctx, url, tx, index); err == nil {
			break
		}
	}
	if err != nil {
		return m, fmt.Errorf("chain %v: %w", chain.ID, err)
	}
	node := ethrpc.New(chain, slog.Default())
	defer node.Close()
	header, err := node.Header(ctx, log.BlockHash)
	m.Identifier.Position = message.Position{ChainID: chain.ID, BlockNumber: header.Number, Timestamp: header.Time, LogIndex: uint32(index)}
	m.Identifier.Origin, m.PayloadHash = log.Address, message.PayloadHash(log.Topics, log.Data)
	return m, err
}

func findLog(ctx context.Context, url string, tx common.Hash, index uint64) (transactionLog, error) {
	var receipt *struct{ Logs []transactionLog }
	if err := provision.Call(ctx, url, &receipt, "eth_getTransactionReceipt", tx); err != nil {
		return transactionLog{}, err
	}
	if receipt == nil || len(receipt.Logs) == 0 {
		return transactionLog{}, fmt.Errorf("its node knows no logs of transaction %v", tx)
	}
	for _, log := range receipt.Logs {
		if uint64(log.Index) == index {
			return log, nil
		}
	}
	return transactionLog{}, fmt.Errorf("the transaction has its block's logs %d to %d, not %d",
		receipt.Logs[0].Index, receipt.Logs[len(receipt.Logs)-1].Index, index)
}
