package cluster

import (
	"bufio"
	"encoding/binary"
	"io"
	"net/http"
	"time"

	"github.com/meridian-network/belay/internal/peer"
)

// beat is what a validator says of itself, both to ask and to reply.
//
//	┌───────────┬─────────────────┬─────────────┬────────────────┬────────────┬──────┐
//	│ index (8) │ fingerprint (8) │ working (1) │ comparison (1) │ length (2) │ work │
//	└───────────┴─────────────────┴─────────────┴────────────────┴────────────┴──────┘
type beat struct {
	// Index is how far the log is applied, and Fingerprint sums up the state there.
	Index, Fingerprint uint64
	Working            bool
	// Comparison, in a reply, is what the asker's fingerprint was found to be.
	Comparison comparison
	// Work, in a reply, is what was last given to [Health.SetWork].
	Work []byte
}

const beatBytes = 20

type comparison uint8

const (
	unknown comparison = iota
	same
	different
)

func (b beat) write(w io.Writer) error {
	frame := make([]byte, beatBytes)
	binary.BigEndian.PutUint64(frame, b.Index)
	binary.BigEndian.PutUint64(frame[8:], b.Fingerprint)
	if b.Working {
		frame[16] = 1
	}
	frame[17] = byte(b.Comparison)
	binary.BigEndian.PutUint16(frame[18:], uint16(len(b.Work)))
	_, err := w.Write(append(frame, b.Work...))
	return err
}

func readBeat(r *bufio.Reader) (beat, error) {
	frame, err := r.Peek(beatBytes)
	if err != nil {
		return beat{}, err
	}
	b := beat{
		Index: binary.BigEndian.Uint64(frame), Fingerprint: binary.BigEndian.Uint64(frame[8:]),
		Working: frame[16] == 1, Comparison: comparison(frame[17]), Work: make([]byte, binary.BigEndian.Uint16(frame[18:])),
	}
	if _, err = r.Discard(beatBytes); err == nil {
		_, err = io.ReadFull(r, b.Work)
	}
	return b, err
}

func (p *Health) beat() beat {
	snapshot := p.Replica.Load()
	return beat{Index: snapshot.Index, Fingerprint: snapshot.Sum, Working: p.works() && !p.Diverged()}
}

// compare holds a peer's fingerprint against our own at the same index. Of two
// validators one is always far enough along to do so.
func (p *Health) compare(theirs beat) comparison {
	switch ours, known := p.Replica.FingerprintAt(theirs.Index); {
	case !known:
		return unknown
	case ours == theirs.Fingerprint:
		return same
	}
	return different
}

// serve replies to each beat of a peer's stream.
func (p *Health) serve(w http.ResponseWriter, r *http.Request) {
	conn, err := peer.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	for in := bufio.NewReader(conn); conn.SetDeadline(time.Now().Add(peer.StreamTimeout)) == nil; {
		asked, err := readBeat(in)
		if err != nil {
			return
		}
		reply := p.beat()
		reply.Comparison, reply.Work = p.compare(asked), p.work.Load()
		if reply.write(conn) != nil {
			return
		}
	}
}
