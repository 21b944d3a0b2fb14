package raftlog

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// MaxRecordBytes bounds a record. A large one stalls everything behind it, so writers
// stay far below this. But one settlement block cannot be split, and must fit.
const MaxRecordBytes = 4 << 20

// Append adds a record, and returns its index once it is durable.
//
// It is proposed again as soon as the first try may be lost, so it can enter the log
// more than once, even after Append has returned. After an error it may still enter.
func (l *Log) Append(ctx context.Context, data []byte) (uint64, error) {
	if len(data) > MaxRecordBytes {
		return 0, fmt.Errorf("a record of %d bytes is over the limit of %d", len(data), MaxRecordBytes)
	}
	return l.indexAfter(ctx, l.keys.putEntry(kindRecord, data))
}

// Latest returns the index of the last entry, by a linearizable read. It is 0 for an empty log.
func (l *Log) Latest(ctx context.Context) (uint64, error) {
	return l.indexAfter(ctx)
}

func (l *Log) indexAfter(ctx context.Context, writes ...clientv3.Op) (uint64, error) {
	resp, err := ask(ctx, l, txn(nil, append(writes, l.keys.indexOps()...)...))
	if err != nil {
		return 0, err
	}
	_, index, err := indexFrom(resp.Responses[len(writes):])
	return index, err
}
