package compact

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/message"
)

// block returns receipts whose logs are transfers on 64 contracts, but for every third, which consumes a message.
func block(receipts, logsEach int) (encoded [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	fill := func(n int) []byte {
		b := make([]byte, n)
		_, _ = random.Read(b)
		return b
	}
	contracts := fill(64 + common.HashLength)
	for i := range receipts {
		r := &types.Receipt{Type: byte(i % 3), Status: 1, CumulativeGasUsed: uint64(i) * 50_000}
		for k := range logsEach {
			contract := contracts[random.Uint64()%64:]
			topics := []common.Hash{common.Hash(contract), common.BytesToHash(fill(20)), common.BytesToHash(fill(20))}
			log := &types.Log{Address: common.Address(contract), Topics: topics, Data: fill(160)}
			if (i+k)%3 == 0 {
				at := message.Position{ChainID: message.ChainIDFromUint64(901), BlockNumber: 7e6, Timestamp: 18e8}
				m := message.Message{Identifier: message.Identifier{Origin: log.Address, Position: at}}
				m.PayloadHash, log.Address = common.Hash(fill(32)), message.Inbox
				log.Topics, log.Data = m.Event()
			}
			r.Logs = append(r.Logs, log)
		}
		r.Bloom = types.CreateBloom(r)
		one, _ := r.MarshalBinary()
		encoded = append(encoded, one)
	}
	return encoded
}

func write(t testing.TB, to io.Writer, receipts [][]byte) {
	w := NewWriter(to)
	for _, receipt := range receipts {
		if err := w.Add(receipt); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
}

func streamOf(t testing.TB, receipts [][]byte) []byte {
	var stream bytes.Buffer
	write(t, &stream, receipts)
	return stream.Bytes()
}

// stale is what a buffer that is used again might hold.
var stale = bytes.Repeat([]byte{0xee}, maxFrameBytes)

func read(stream []byte, visit func(receipt []byte)) error {
	var out []byte
	for rest := bytes.NewBuffer(stream); ; {
		head, err := ReadHead(rest)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || head.BodyBytes > rest.Len() {
			return errors.Join(err, ErrMalformed)
		}
		out = slices.Grow(out[:0], head.ExpandedBytes)[:head.ExpandedBytes]
		copy(out, stale)
		err = Expand(out, rest.Next(head.BodyBytes), func(receipt []byte) error {
			visit(receipt)
			return nil
		})
		if err != nil {
			return err
		}
	}
}

func wantRoundTrip(t *testing.T, receipts [][]byte) {
	t.Helper()
	var got [][]byte
	err := read(streamOf(t, receipts), func(receipt []byte) { got = append(got, bytes.Clone(receipt)) })
	if err != nil || !slices.EqualFunc(got, receipts, bytes.Equal) {
		t.Fatalf("%d receipts come back as %d others, with %v", len(receipts), len(got), err)
	}
}

func TestReceiptsComeBackAsTheyWere(t *testing.T) {
	for _, logsEach := range []int{0, 1, 2, 14, 15, 2000} {
		wantRoundTrip(t, block(4000/(1+logsEach), logsEach))
	}
}

func TestABlockTakesUnderAQuarterOfItsBytesInHex(t *testing.T) {
	receipts := block(2000, 1)
	if got, hex := len(streamOf(t, receipts)), 2*len(bytes.Join(receipts, nil)); got > hex/4 {
		t.Errorf("it takes %d bytes, against %d", got, hex)
	}
}

func TestAStreamThatIsCutShortIsAnError(t *testing.T) {
	stream := streamOf(t, block(3, 2))
	for length := range len(stream) {
		if read(stream[:length], func([]byte) {}) == nil {
			t.Fatalf("the first %d bytes of %d pass for a whole stream", length, len(stream))
		}
	}
}

func FuzzAnyBytesComeBack(f *testing.F) {
	for _, receipt := range append(block(3, 3), make([]byte, 700), bytes.Repeat([]byte{0xff}, 700)) {
		f.Add(receipt[0], receipt[1:])
	}
	f.Fuzz(func(t *testing.T, first byte, rest []byte) {
		receipt := append([]byte{first}, rest...)
		wantRoundTrip(t, [][]byte{receipt, receipt, {1}})
	})
}

func FuzzAFrameGivesNoMoreThanItsHeadSays(f *testing.F) {
	stream := streamOf(f, block(4, 2))
	head, _ := ReadHead(bytes.NewReader(stream))
	f.Add(stream[headBytes:][:head.BodyBytes], uint16(head.ExpandedBytes))
	f.Fuzz(func(t *testing.T, body []byte, expanded uint16) {
		total := 0
		_ = Expand(make([]byte, expanded), body, func(receipt []byte) error {
			total += max(1, len(receipt))
			return nil
		})
		if total > int(expanded) {
			t.Fatalf("it gives %d bytes, and not %d", total, expanded)
		}
	})
}

// A short run is written with some bytes beyond it, so each length is tried at each distance from the frame's end.
func TestEveryStepGivesJustItsBytes(t *testing.T) {
	const lengths = shortBytes + 3
	literal := make([]byte, shortZeros+shortBytes)
	for k := range literal {
		literal[k] = byte(k + 1)
	}
	for zeros := range lengths {
		for n := 1; n < lengths; n++ {
			for _, after := range []int{0, 1, shortBytes - 1, shortBytes, shortZeros + shortBytes} {
				want := slices.Concat(make([]byte, zeros), literal[:n], literal[:n], literal[:after])
				body := append(binary.AppendUvarint(nil, uint64(len(want))), byte(zeros), byte(n))
				body = binary.LittleEndian.AppendUint32(append(append(body, literal[:n]...), copyStep, byte(n)), uint32(zeros))
				if after > 0 {
					body = append(append(body, 0, byte(after)), literal[:after]...)
				}
				got := bytes.Clone(stale[:len(want)])
				if err := Expand(got, body, func([]byte) error { return nil }); err != nil || !bytes.Equal(got, want) {
					t.Fatalf("%d zeros, %d bytes twice and %d more give %x, and %v", zeros, n, after, got, err)
				}
			}
		}
	}
}

func BenchmarkFrame(b *testing.B) {
	receipts := block(20_000, 1)
	stream := streamOf(b, receipts)
	for name, run := range map[string]func(){
		"write": func() { write(b, io.Discard, receipts) },
		"read":  func() { _ = read(stream, func([]byte) {}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(receipts)), "ns/log")
			b.ReportMetric(float64(len(stream))/float64(len(receipts)), "bytes/log")
		})
	}
}
