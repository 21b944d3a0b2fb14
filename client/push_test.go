package client

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/compact"
)

func TestAPushNeverWaitsForItsAgent(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	agent := NewAgent("http://" + paused.Addr().String())
	defer agent.Close()
	for range maxPushes + 1 {
		push := agent.BeginBlock(api.Block{}, 1000)
		push.Add(make([]byte, 2*pushChunkBytes))
		push.Seal(common.Hash{2})
	}

	gaveUp := false
	full := newBlockPush(0, func() { gaveUp = true })
	full.Add(make([]byte, 2*pushChunkBytes))
	if full.Seal(common.Hash{2}); !gaveUp || len(full.hash) > 0 {
		t.Error("a block that had lost a chunk was sealed")
	}
}

func TestABlocksHashOvertakesTheReceiptsThatWait(t *testing.T) {
	push := newBlockPush(2, nil)
	long, short, hash := bytes.Repeat([]byte{1}, 2*pushChunkBytes), bytes.Repeat([]byte{2}, 300), common.Hash{3}
	push.Add(long)
	push.Add(short)
	push.Seal(hash)
	got, err := io.ReadAll(&pushBody{ctx: t.Context(), chunks: push.chunks, hash: push.hash})
	if want := slices.Concat(appendRecord(nil, hash[:]), frameRecords(t, long), frameRecords(t, short)); !bytes.Equal(got, want) {
		t.Errorf("the body has %d bytes, begins %x, and ends with %v", len(got), got[:4], err)
	}
}

func frameRecords(t *testing.T, receipt []byte) []byte {
	var frame bytes.Buffer
	w := compact.NewWriter(&frame)
	if err := errors.Join(w.Add(receipt), w.Flush()); err != nil {
		t.Fatal(err)
	}
	return appendRecord([]byte{0}, frame.Bytes())
}
