package cluster

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/peer"
)

const (
	// A request waits for the reply to the one before, but no longer than overlapAfter.
	// So a near voter sets the pace itself, and a far one costs one round trip, not two.
	overlapAfter = 2 * time.Millisecond
	maxInFlight  = 512
)

// link asks one voter for its floor.
type link struct {
	quorum *Quorum
	voter  config.Voter
	stop   context.CancelFunc
	demand latest.Prompt
	latest atomic.Pointer[reply]
}

// reply is a voter's floor, read after began and after it was told the index of sent.
type reply struct {
	began time.Time
	sent  *Snapshot
	floor uint64
}

// talk uses a stream until it fails. Replies come in the order of the requests.
func (l *link) talk(ctx context.Context, conn net.Conn) {
	inFlight, replied := make(chan *reply, maxInFlight), latest.NewPrompt()
	go l.ask(ctx, conn, inFlight, replied)
	in, frame := bufio.NewReader(conn), make([]byte, 8)
	for conn.SetDeadline(time.Now().Add(peer.StreamTimeout)) == nil {
		if _, err := io.ReadFull(in, frame); err != nil || len(inFlight) == 0 {
			return
		}
		r := <-inFlight
		r.floor = binary.BigEndian.Uint64(frame)
		l.latest.Store(r)
		l.quorum.count()
		replied.Send()
	}
}

func (l *link) ask(ctx context.Context, conn net.Conn, inFlight chan *reply, replied latest.Prompt) {
	defer conn.Close()
	frame, overlap := make([]byte, 8), time.NewTimer(overlapAfter)
	defer overlap.Stop()
	for {
		r := &reply{began: time.Now(), sent: l.quorum.replica.Load()}
		binary.BigEndian.PutUint64(frame, r.sent.Index)
		select {
		case inFlight <- r:
		case <-ctx.Done():
			return
		}
		if _, err := conn.Write(frame); err != nil {
			return
		}
		select {
		case <-l.demand:
		case <-ctx.Done():
			return
		}
		for overdue := false; len(inFlight) > 0 && !overdue; {
			overlap.Reset(time.Until(r.began.Add(overlapAfter)))
			select {
			case <-replied:
			case <-overlap.C:
				overdue = true
			}
		}
		// The request about to be sent also serves all who have asked meanwhile.
		select {
		case <-l.demand:
		default:
		}
	}
}
