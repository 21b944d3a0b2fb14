package cluster

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/peer"
)

// On a stream, a request is the asker's index and a reply is the voter's floor, 8 bytes each.
const (
	floorPath = "/floor"
	// floorUnknown is the reply of a voter that has yet to recover its floor, or to rejoin. It counts for nothing.
	floorUnknown = 0
)

// floor is the highest index that any validator may have shown, as far as one voter
// has been told. It is kept in memory only, for a disk may come back old.
type floor struct {
	index atomic.Uint64
	known atomic.Bool
	// voting reports whether the voter has its part in the agreed log. Memory outlives that, but
	// voters that could commit no halt and no rollback must not keep the answers flowing.
	voting func() bool
}

// raise lifts the floor to an index, unless it is higher, and returns it.
func (f *floor) raise(index uint64) uint64 {
	known := f.known.Load() && f.voting()
	for {
		old := f.index.Load()
		if old >= index || f.index.CompareAndSwap(old, index) {
			if !known {
				return floorUnknown
			}
			return max(old, index)
		}
	}
}

// recover makes up for what was forgotten in a restart. Only committed indexes are
// ever told, so a linearizable read gives one at least as high.
func (f *floor) recover(ctx context.Context, r *Replica) {
	for ctx.Err() == nil {
		reading, cancel := context.WithTimeout(ctx, readTimeout)
		snapshot, err := r.CatchUp(reading)
		cancel()
		if err == nil {
			f.raise(snapshot.Index)
			f.known.Store(true)
			return
		}
		time.Sleep(failurePause)
	}
}

func (f *floor) serve(w http.ResponseWriter, r *http.Request) {
	conn, err := peer.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	in, frame := bufio.NewReader(conn), make([]byte, 8)
	for conn.SetDeadline(time.Now().Add(peer.StreamTimeout)) == nil {
		if _, err := io.ReadFull(in, frame); err != nil {
			return
		}
		binary.BigEndian.PutUint64(frame, f.raise(binary.BigEndian.Uint64(frame)))
		if _, err := conn.Write(frame); err != nil {
			return
		}
	}
}
