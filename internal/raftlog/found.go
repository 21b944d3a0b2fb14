package raftlog

import (
	"context"
	"errors"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// Found is [Found] for a voter that is running on an empty folder. It waits until every voter has reported, or ctx ends.
func (l *Log) Found(ctx context.Context) (err error) {
	for {
		l.step(func(now time.Time) { err = l.engine.Found(now) })
		if !errors.Is(err, protocol.ErrUnreported) || !sleep.For(ctx, l.cfg.ElectionTimeout) {
			return err
		}
	}
}

// RemembersACluster reports whether the files that outlast a validator's data folder show that it has been in one.
func RemembersACluster(cfg Config) bool { return len(cfg.recall().Histories) > 0 }
