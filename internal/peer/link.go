package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/meridian-network/belay/internal/base/latest"
)

// A stream is a series of frames. A message is one or more frames of its channel, so that
// an urgent message waits for one frame of a large one, and not for all of it.
//
//	┌─────────────┬──────────┬────────────┬─────────┐
//	│ channel (1) │ kind (1) │ length (2) │ payload │
//	└─────────────┴──────────┴────────────┴─────────┘
const (
	frameHeaderBytes = 4
	maxFrameBytes    = 16 << 10
)

// The kinds of frame.
const (
	frameKeepAlive byte = iota
	framePart
	frameLast
)

const (
	maxMessageBytes = 16 << 20
	// Messages for a channel that has this much queued are dropped.
	maxQueuedBytes = 64 << 20
	// A socket that says that it has room takes this much at once.
	maxDirectBytes = 2 << 10
	// maxUnsentBytes is about how much may wait in the kernel, where nothing can pass it.
	maxUnsentBytes = 32 << 10
)

var errBadFrame = errors.New("malformed frame")

// link is the stream to one peer.
type link struct {
	conn   net.Conn
	dialer string // the name of the validator that opened it
	close  func()
	closed chan struct{}
	socket

	// writing is held from taking frames until they are written, and guards frames.
	writing sync.Mutex
	frames  []byte

	mu     sync.Mutex
	queues [channels]outbox
	queued latest.Prompt
}

type outbox struct {
	messages [][]byte
	bytes    int
	begun    bool // the first message is the rest of one that is partly sent
}

func newLink(conn net.Conn, dialer string) *link {
	l := &link{conn: conn, dialer: dialer, closed: make(chan struct{}), socket: socketOf(conn), queued: latest.NewPrompt()}
	l.limitUnsent(maxUnsentBytes)
	l.close = sync.OnceFunc(func() {
		close(l.closed)
		go conn.Close() // TLS may wait seconds to say goodbye
	})
	return l
}

// send never waits. It writes a small message itself if it can, as waking the writer would cost more than the write.
func (l *link) send(c Channel, message []byte) {
	if l.enqueue(c, message) > maxDirectBytes || !l.writing.TryLock() {
		l.queued.Send()
		return
	}
	defer l.writing.Unlock()
	if !l.hasRoom() || !l.writeOnce(maxDirectBytes) {
		l.queued.Send()
	}
}

// enqueue returns how many bytes are then queued.
func (l *link) enqueue(c Channel, message []byte) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q := &l.queues[c]; q.bytes < maxQueuedBytes {
		q.messages, q.bytes = append(q.messages, message), q.bytes+len(message)
	}
	return l.queuedBytes()
}

// withdraw drops a channel's messages that have not begun to be sent.
func (l *link) withdraw(c Channel) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q := &l.queues[c]; q.begun {
		*q = outbox{messages: [][]byte{q.messages[0]}, bytes: len(q.messages[0]), begun: true}
	} else {
		*q = outbox{}
	}
}

func (l *link) queuedOn(c Channel) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queues[c].bytes
}

func (l *link) queuedBytes() (sum int) {
	for _, q := range l.queues {
		sum += q.bytes + frameHeaderBytes*len(q.messages)
	}
	return sum
}

// write sends what the senders have left queued, until the stream is closed.
func (l *link) write() {
	keepAlive := time.NewTicker(streamTimeout / 5)
	defer keepAlive.Stop()
	for {
		select {
		case <-l.closed:
			return
		case <-l.queued:
			l.writing.Lock()
			for l.writeOnce(math.MaxInt) {
			}
		case <-keepAlive.C:
			l.writing.Lock()
			l.put(appendFrame(nil, 0, frameKeepAlive, nil))
		}
		l.writing.Unlock()
	}
}

// writeOnce reports whether it has written anything. It does not if more than a limit is queued.
func (l *link) writeOnce(limitBytes int) bool {
	l.frames = l.take(l.frames[:0], limitBytes)
	return len(l.frames) > 0 && l.put(l.frames)
}

// put closes the stream if the write fails.
func (l *link) put(frames []byte) bool {
	_, err := l.conn.Write(frames)
	if err != nil {
		l.close()
	}
	return err == nil
}

// take appends frames for one write, the most urgent first.
func (l *link) take(frames []byte, limitBytes int) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queuedBytes() > limitBytes {
		return frames
	}
	for c := range channels {
		for q := &l.queues[c]; len(q.messages) > 0 && len(frames) < maxFrameBytes; {
			payload, kind := q.messages[0], frameLast
			if len(payload) > maxFrameBytes {
				payload, q.messages[0], kind = payload[:maxFrameBytes], payload[maxFrameBytes:], framePart
			} else {
				q.messages[0], q.messages = nil, q.messages[1:]
			}
			q.bytes, q.begun = q.bytes-len(payload), kind == framePart
			frames = appendFrame(frames, c, kind, payload)
		}
	}
	return frames
}

func appendFrame(frames []byte, c Channel, kind byte, payload []byte) []byte {
	frames = binary.BigEndian.AppendUint16(append(frames, byte(c), kind), uint16(len(payload)))
	return append(frames, payload...)
}

// read delivers each message that arrives, until the stream fails.
func (l *link) read(deliver func(Channel, []byte)) error {
	in := bufio.NewReaderSize(l.conn, 4*maxFrameBytes)
	var header [frameHeaderBytes]byte
	var partial [channels][]byte
	for {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		c, kind, length := Channel(header[0]), header[1], int(binary.BigEndian.Uint16(header[2:]))
		if c >= channels { // A later release has added it.
			if _, err := in.Discard(length); err != nil {
				return err
			}
			continue
		}
		if len(partial[c])+length > maxMessageBytes {
			return errBadFrame
		}
		had := len(partial[c])
		partial[c] = slices.Grow(partial[c], length)[:had+length]
		if _, err := io.ReadFull(in, partial[c][had:]); err != nil {
			return err
		}
		if kind == frameLast {
			deliver(c, partial[c])
			partial[c] = nil
		}
	}
}
