package protocol_test

import (
	"cmp"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// frameBytes is how much of a large message leaves before a small one can pass it.
const frameBytes = 16 << 10

// stream is one direction of a narrow link. It sends a frame at a time, with bulk last, as the mesh does.
type stream struct {
	from        *validator
	to          string
	small, bulk []*parcel
	sending     bool
	// bytesPerSecond, unless zero, is what it carries in place of its validator's.
	bytesPerSecond int
	// stoppedUntil holds everything up, as a lost packet does.
	stoppedUntil time.Duration
	// arrivingUntil is when the last frame came, or will have come.
	arrivingUntil time.Duration
	// sentBytes counts all frames, and proposalBytes those of proposals.
	sentBytes, proposalBytes int
}

type parcel struct {
	data       []byte
	leftBytes  int
	isProposal bool
}

func (v *validator) streamTo(name string) *stream {
	if v.streams[name] == nil {
		v.streams[name] = &stream{from: v, to: name}
	}
	return v.streams[name]
}

func (s *stream) queue(envelope protocol.Envelope, data []byte) {
	if p := (&parcel{data, len(data), envelope.Proposal != nil}); envelope.Bulk {
		s.bulk = append(s.bulk, p)
	} else {
		s.small = append(s.small, p)
	}
	if !s.sending {
		s.sendFrame()
	}
}

func (s *stream) sendFrame() {
	v, queue := s.from, &s.small
	if len(s.small) == 0 {
		queue = &s.bulk
	}
	if s.sending = len(*queue) > 0 && v.engine != nil && v.streams[s.to] == s; !s.sending {
		return
	}
	if v.now < s.stoppedUntil {
		v.after(s.stoppedUntil-v.now, s.sendFrame)
		return
	}
	p := (*queue)[0]
	bytes := min(p.leftBytes, frameBytes)
	if p.leftBytes -= bytes; p.leftBytes == 0 {
		*queue = (*queue)[1:]
	}
	if s.sentBytes += bytes; p.isProposal {
		s.proposalBytes += bytes
	}
	takes, isLast := time.Duration(bytes)*time.Second/time.Duration(cmp.Or(s.bytesPerSecond, v.ownBytesPerSecond, v.bytesPerSecond)), p.leftBytes == 0
	if v.connected(v.name, s.to) {
		s.arrivingUntil = v.now + takes
	}
	v.after(takes, func() {
		if isLast {
			v.carry(v.name, s.to, func(to *validator) { to.receive(v.name, p.data) })
		}
		s.sendFrame()
	})
}

func (v *validator) withdraw(to string) {
	s := v.streamTo(to)
	if len(s.bulk) > 0 && s.bulk[0].leftBytes < len(s.bulk[0].data) {
		s.bulk = s.bulk[:1]
	} else {
		s.bulk = nil
	}
}

func (v *validator) Queued(to string) (bytes int) {
	for _, p := range v.streamTo(to).bulk {
		bytes += p.leftBytes
	}
	return bytes
}

func (v *validator) ArrivedWithin(from string, lately time.Duration) bool {
	s := v.named(from).streams[v.name]
	return s != nil && s.arrivingUntil > 0 && v.now-s.arrivingUntil < lately
}
