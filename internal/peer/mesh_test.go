package peer

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/eventually"
)

// meshed is a validator that keeps what it receives on the Log channel.
type meshed struct {
	*Mesh
	address  string
	received chan []byte
	closed   chan string
}

func newMeshed(t *testing.T, name string, files *config.TLS) *meshed {
	transport, mux, listener := must(New("a", files)), http.NewServeMux(), must(net.Listen("tcp", "127.0.0.1:0"))
	m := &meshed{NewMesh(transport, name, mux), listener.Addr().String(), make(chan []byte, 1000), make(chan string, 1000)}
	m.Handle(Log, Handler{Receive: func(_ string, message []byte) { m.received <- message }, Closed: func(name string) { m.closed <- name }})
	go func() { _ = transport.Serve(t.Context(), listener, mux) }()
	t.Cleanup(m.Close)
	return m
}

// awaitOneStream waits until both ends use the same connection.
func awaitOneStream(t *testing.T, a, b *meshed) {
	t.Helper()
	eventually.Succeeds(t, func() error {
		ours, theirs := a.link(b.name), b.link(a.name)
		if ours == nil || theirs == nil || ours.conn.LocalAddr().String() != theirs.conn.RemoteAddr().String() {
			return net.ErrClosed
		}
		return nil
	})
}

func TestEitherEndMayDialAndAClosedStreamIsReported(t *testing.T) {
	for _, order := range [][2]string{{"a", "b"}, {"b", "a"}} {
		dialer, other := newMeshed(t, order[0], nil), newMeshed(t, order[1], nil)
		dialer.Connect(map[string]string{other.name: other.address})
		awaitOneStream(t, dialer, other)
		other.Connect(map[string]string{dialer.name: dialer.address})
		for _, size := range []int{0, 1, maxFrameBytes, maxFrameBytes + 1, maxMessageBytes} {
			message := bytes.Repeat([]byte{byte(size)}, size)
			if other.Send(dialer.name, Log, message); !bytes.Equal(<-dialer.received, message) {
				t.Fatalf("a message of %d bytes was changed", size)
			}
		}
		if other.Close(); <-dialer.closed != other.name {
			t.Error("another was reported closed")
		}
	}
}

func TestTwoThatDialAtOnceKeepOneStream(t *testing.T) {
	for range 50 {
		a, b := newMeshed(t, "a", nil), newMeshed(t, "b", nil)
		both := map[string]string{"a": a.address, "b": b.address}
		a.Connect(both)
		b.Connect(both)
		awaitOneStream(t, a, b)
		a.Close()
		b.Close()
	}
}

func TestAnUrgentMessageOvertakesALargeOneThatIsUnderWay(t *testing.T) {
	near, far := net.Pipe()
	sender, receiver := newLink(near, "a"), newLink(far, "a")
	defer sender.close()
	sender.send(Log, make([]byte, 4<<20))
	first := sender.take(nil, maxQueuedBytes)
	sender.send(Barrier, []byte("urgent"))
	go func() { _, _ = near.Write(first); sender.write() }()
	var order []Channel
	_ = receiver.read(func(c Channel, _ []byte) {
		if order = append(order, c); len(order) == 2 {
			receiver.close()
		}
	})
	if !slices.Equal(order, []Channel{Barrier, Log}) {
		t.Errorf("the channels came in the order %v", order)
	}
}

func TestAPeerThatReadsNothingCostsBoundedMemory(t *testing.T) {
	l, message := newLink(nil, "a"), make([]byte, 1<<20)
	for range 1000 {
		l.send(Log, message)
	}
	if queued := l.queues[Log].bytes; queued > maxQueuedBytes {
		t.Errorf("%d bytes are queued", queued)
	}
}

func TestAMemberCannotAnswerInAnothersName(t *testing.T) {
	files := selfSigned(t) // whose name is empty
	other := newMeshed(t, "b", files)
	if _, err := must(New("a", files)).Dial(t.Context(), "b", other.address, meshPath+"?from=a&to=b"); err == nil || !strings.Contains(err.Error(), "shows the certificate of") {
		t.Errorf("got %v", err)
	}
}

func TestFilesThatDoNotFitTogetherLeaveTheOldCertificateInUse(t *testing.T) {
	files := selfSigned(t)
	transport := must(New("a", files))
	addr, _ := serve(t.Context(), transport)
	if err := os.Rename(selfSigned(t).KeyFile, files.KeyFile); err != nil {
		t.Fatal(err)
	}
	if got, err := hello(transport, addr); got != "hello" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestSendersNeitherWaitForAPeerThatIsStuckNorLoseTheirOrder(t *testing.T) {
	const senders, each = 4, 3000 // far more than the sockets hold
	a, b := newMeshed(t, "a", nil), newMeshed(t, "b", nil)
	a.Connect(map[string]string{b.name: b.address})
	awaitOneStream(t, a, b)
	if !a.link(b.name).hasRoom() || !b.link(a.name).hasRoom() {
		t.Error("an idle stream has no room, so every message wakes the writer")
	}
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			for n := range uint32(each) {
				a.Send(b.name, Log, append(binary.BigEndian.AppendUint32([]byte{byte(sender)}, n), make([]byte, 500)...))
			}
		})
	}
	sending.Wait()
	var next [senders]uint32
	for range senders * each {
		select {
		case message := <-b.received:
			if n := binary.BigEndian.Uint32(message[1:]); n != next[message[0]] {
				t.Errorf("message %d came in place of %d", n, next[message[0]])
			}
			next[message[0]]++
		case <-b.closed:
			t.Fatal("the senders waited until the stream was dropped")
		}
	}
}

func TestAMessageThatHasBegunToLeaveIsNotWithdrawn(t *testing.T) {
	near, far := net.Pipe()
	sender := newLink(near, "a")
	sender.send(Log, make([]byte, 2*maxFrameBytes))
	sender.send(Log, []byte("withdrawn"))
	frames := sender.take(nil, maxQueuedBytes)
	sender.withdraw(Log)
	sender.send(Log, []byte("x"))
	for sender.queuedOn(Log) > 0 {
		frames = append(frames, sender.take(nil, maxQueuedBytes)...)
	}
	go func() { _, _ = near.Write(frames); sender.close() }()
	var lengths []int
	_ = newLink(far, "a").read(func(_ Channel, message []byte) { lengths = append(lengths, len(message)) })
	if !slices.Equal(lengths, []int{2 * maxFrameBytes, 1}) {
		t.Errorf("the messages that came have the lengths %v", lengths)
	}
}
