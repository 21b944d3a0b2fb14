package ethrpc

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/base/budget"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/known"
)

// Only a block with too many logs may go unread, and one log can be of any length. So no reply may be cut short
// for its length. Hashing gigabytes would make this test slow.
func TestReceiptsAreNotCutShortForTheirLength(t *testing.T) {
	t.Parallel()
	const megabytes = 1025
	megabyte := bytes.Repeat([]byte("0"), 1<<20)
	vast, _ := newNode(t).intercept(t, rawReceipts.name, func(w http.ResponseWriter, _ *http.Request) {
		for range megabytes {
			_, _ = w.Write(megabyte)
		}
	})
	c := limited(t, follow(t, "http", vast), config.Tuning{MaxBlockLogs: 1000})
	var read int64
	err := c.Nodes().Nodes[0].receipts.do(t.Context(), func(conn *conn) error {
		f := c.newFlow(time.Second, func(time.Duration) {}, func(int) {})
		defer f.end()
		return conn.receipts(rawReceipts, Header{}, f, func(reply io.Reader) (err error) {
			read, err = io.Copy(io.Discard, reply)
			return err
		})
	})
	if err != nil || read != megabytes<<20 {
		t.Errorf("it read %d of %d MB: %v", read>>20, megabytes, err)
	}
}

// Here the disk is full of other replies. A larger block does the same to an empty one.
func TestABlockWithFewLogsIsReadThoughItFitsNeitherInMemoryNorOnDisk(t *testing.T) {
	if known.Bug(t, "C-vast-receipts", `it is not read, for want of room`) {
		return
	}
	n := newNode(t)
	receipts, _ := traffic(1, 1)
	receipts[0].logs[0].Data = make([]byte, 2<<20)
	header, c := n.add(receipts...), follow(t, "http", n)
	c = NewLimits(config.Tuning{}, 4<<20).New(c.Nodes().Config, c.logger)
	defer c.Close()
	c.limits.spooledBytes.Store(1 << 60)
	if _, err := c.Logs(t.Context(), header); errors.Is(err, errNoRoom) {
		t.Error("it is not read, for want of room")
	} else if err != nil {
		t.Error(err)
	}
}

// Any node can have its reply spooled, by making it too long for memory. It is not parallel, as it measures the process's allocations.
func TestNoPartOfASpooledReplyIsCopiedIntoMemoryUnpaid(t *testing.T) {
	const length = 8 << 20
	digits, name := strings.Repeat("1", length), `\u0061`+strings.Repeat("a", length)
	inLog := func(member string) string { return `{"result":[{"logs":[{` + member + `}]}]}` }
	for _, reply := range []string{
		`{"error":{"message":"` + digits + `"}}`,
		`{"error":{"x":"\"[{[{","data":"\\","message":"` + digits + `"}}`,
		`{"error":{"code":` + digits + `}}`,
		`{"result":[{"logsBloom":"0x` + digits + `"}]}`,
		`{"result":[{"root":"0x` + digits + `"}]}`,
		`{"result":[{"status":"0x` + digits + `"}]}`,
		`{"result":[{"logsBloom":[{"data":"0x` + digits + `"}]}]}`,
		`{"error":["` + name + `"]}`,
		`{"result":["` + name + `"]}`,
		`{"` + name + `":1}`,
		`{"a":1,"` + name + `",`,
		strings.Repeat(`{"`+name[:length/64]+`":`, 64) + "?",
		inLog(`"x":"data","` + name + `":1`),
		inLog(`"address":"0x` + digits + `"`),
		inLog(`"topics":["0x` + digits + `"]`),
		inLog(`"data":"` + name + `"`),
		inLog(`"data":"` + name),
	} {
		for _, method := range []receiptsMethod{rawReceipts, jsonReceipts} {
			s := &spool{reply: []byte(reply), encoded: make([]byte, 0, len(reply))}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			memory := budget.New(length).Open().Borrow()
			err := s.decode(Header{}, method, memory, func(receipts [][]byte) error { return addLogs(receipts, memory, 1, newLogsPart()) })
			runtime.ReadMemStats(&after)
			if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > length/2 {
				t.Errorf("%s gave %.50s…, which took %d MB of memory: %.100v", method.name, reply, took>>20, err)
			}
		}
	}
}

// Each of one chain's nodes sends as much as it may, and then holds its reply open. Every chain may be waiting for the other reply, if that is settlement's.
func TestRepliesWithoutEndLeaveRoomOnTheDiskForOthers(t *testing.T) {
	const disk, step = 4 << 20, 32 << 10
	limits := &Limits{SpoolDir: t.TempDir()}
	limits.freeDisk = func(*os.File) (uint64, error) { return uint64(disk - limits.spooledBytes.Load()), nil }
	spooling := func(chain *atomic.Int64, length int, meanwhile func()) error {
		return limits.withSpool(chain, bytes.NewReader(make([]byte, length)), false, func(*spool) error { meanwhile(); return nil })
	}
	var lying, other atomic.Int64
	hoarding := func(meanwhile func()) {
		length := step
		for spooling(&lying, length+step, func() {}) == nil {
			length += step
		}
		if err := spooling(&lying, length, meanwhile); err != nil {
			t.Fatal(err)
		}
	}
	hoarding(func() {
		if err := spooling(&lying, disk/20, func() {}); err != nil {
			t.Errorf("another node of that chain: %v", err)
		}
		hoarding(func() {
			if err := spooling(&other, disk/10, func() {}); err != nil {
				t.Errorf("another chain: %v", err)
			}
		})
	})
	if held := lying.Load() + other.Load(); held != 0 {
		t.Errorf("%d bytes are still counted", held)
	}
}
