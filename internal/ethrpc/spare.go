package ethrpc

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/meridian-network/belay/internal/base/openfiles"
)

// spareConnections keeps the idle connections to all nodes within a quarter of the limit on open files. They only save
// time, and the validator cannot do without its disk, its peers or its polls.
type spareConnections struct {
	// pools counts those that share them.
	pools atomic.Uint64
	// files, unless zero, stands for the limit.
	files uint64
}

var fileLimit = sync.OnceValue(openfiles.Limit)

// share gives some pools a share, for a node's life.
func (s *spareConnections) share(life context.Context, pools ...*pool) {
	count := uint64(len(pools))
	s.pools.Add(count)
	context.AfterFunc(life, func() { s.pools.Add(-count) })
	for _, p := range pools {
		p.spare = s
	}
}

// each returns how many one pool may keep.
func (s *spareConnections) each() int {
	return int(min(maxIdle, cmp.Or(s.files, fileLimit())/4/max(1, s.pools.Load())))
}
