package raftlog

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
	"github.com/meridian-network/belay/internal/raftlog/store"
)

func TestADownloadGoesOnFromWhatHasCome(t *testing.T) {
	n, ctx := startCluster(t, 1)[0], deadline(t)
	save := func() {
		index, err := n.Append(ctx, []byte("record"))
		must(t, err)
		must(t, n.SaveCheckpoint(index, bytes.Repeat([]byte("state "), 30_000)))
	}
	fetch := &protocol.Fetch{From: n.cfg.Name, Address: n.cfg.Peer, Generation: n.Admission().Generation, Term: math.MaxUint32}
	// A busy machine may break a download off, as a cut would.
	download := func(part []byte) []byte {
		eventually(t, "a download ends", func() bool {
			var err error
			part, _, err = n.download(ctx, fetch, part)
			return err == nil
		})
		return part
	}
	save()
	whole := download(nil)
	for _, has := range []int{store.HeadBytes + 1, 40_000, len(whole)} {
		marked := slices.Clone(whole)
		marked[has-1]++ // This shows that the part is not sent again.
		if !bytes.Equal(download(slices.Clone(marked[:has])), marked) {
			t.Errorf("it did not go on from byte %d", has)
		}
	}

	spoiled := slices.Clone(whole)
	spoiled[40_000]++
	eventually(t, "a part that is damaged is dropped", func() bool { return n.fetchCheckpoint(ctx, fetch, spoiled) == nil })

	first, err := store.Decode(whole)
	must(t, err)
	save()
	second, err := store.Decode(download(slices.Clone(whole[:40_000])))
	if must(t, err); second.Checkpoint.Index <= first.Checkpoint.Index {
		t.Error("the part of an earlier checkpoint was kept")
	}
}
