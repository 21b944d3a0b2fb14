package ethrpc

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/known"
)

// Only a block with too many logs may go unread, and one log can be of any length. A reply was once cut
// at 4 kB for each log that a block may have, or at 1 GB if that was more. Hashing so much would make this test slow.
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
