package operator

import (
	"context"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/singleflight"

	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
)

// These bound a [sourceBlocks], to about 64 MiB.
const (
	maxSourceBlocks = 1 << 14
	maxSourceLogs   = 1 << 21
)

type sourceHeight struct {
	chain  int
	number uint64
}

type sourceBlock struct {
	time   uint64
	hashes []common.Hash
}

func (b sourceBlock) has(claim message.Claim) bool {
	return b.time == claim.Timestamp && int(claim.LogIndex) < len(b.hashes) &&
		claim.Position.Checksum(b.hashes[claim.LogIndex]) == claim.Checksum
}

// sourceBlocks keeps the blocks that one reading has had from the nodes. It is safe for concurrent use.
type sourceBlocks struct {
	reading singleflight.Group

	mu   sync.Mutex
	kept lru.BasicLRU[sourceHeight, sourceBlock]
	logs int
}

func newSourceBlocks() *sourceBlocks {
	return &sourceBlocks{kept: lru.NewBasicLRU[sourceHeight, sourceBlock](maxSourceBlocks)}
}

// blockAt reads the logs of the block whose header find gives, unless it has kept them.
func (s *sourceBlocks) blockAt(
	ctx context.Context, nodes *ethrpc.Chain, at sourceHeight, find func() (ethrpc.Header, error),
) (sourceBlock, error) {
	read, err, _ := s.reading.Do(fmt.Sprint(at.chain, at.number), func() (any, error) {
		if b, kept := s.get(at); kept {
			return b, nil
		}
		header, err := find()
		if err != nil {
			return nil, err
		}
		logs, err := nodes.Logs(ctx, header)
		if err != nil {
			return nil, err
		}
		b := sourceBlock{header.Time, logs.Hashes}
		s.keep(at, b)
		return b, nil
	})
	b, _ := read.(sourceBlock)
	return b, err
}

func (s *sourceBlocks) get(at sourceHeight) (sourceBlock, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.kept.Get(at)
}

// keep is for a block that is not kept yet.
func (s *sourceBlocks) keep(at sourceHeight, b sourceBlock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.logs += len(b.hashes)
	for s.kept.Len() == maxSourceBlocks || (s.logs > maxSourceLogs && s.kept.Len() > 0) {
		_, oldest, _ := s.kept.RemoveOldest()
		s.logs -= len(oldest.hashes)
	}
	s.kept.Add(at, b)
}
