package raftlog

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/peer"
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

func TestBytesWaitWhileACheckpointOrEntriesHaveYetToLeave(t *testing.T) {
	n, ctx := startCluster(t, 1)[0], deadline(t)
	transport, large := n.Log.cfg.Transport, make([]byte, 3*largeBytes)
	index, err := n.Append(ctx, []byte("record"))
	must(t, err)
	must(t, n.SaveCheckpoint(index, large))
	if n.BytesWait() {
		t.Fatal("bytes wait, with no peer")
	}

	query, err := json.Marshal(checkpointQuery{Fetch: protocol.Fetch{From: n.cfg.Name, Generation: n.Admission().Generation, Term: math.MaxUint32}})
	must(t, err)
	eventually(t, "a checkpoint waits that is not being read", func() bool {
		conn, err := transport.Dial(ctx, n.cfg.Name, n.cfg.Peer, checkpointPath+"?fetch="+url.QueryEscape(string(query)))
		if err != nil {
			return false
		}
		defer conn.Close()
		_, err = io.ReadFull(conn, make([]byte, store.HeadBytes))
		return err == nil && n.BytesWait()
	})
	eventually(t, "its asker has gone", func() bool { return !n.BytesWait() })

	other := peer.NewMesh(transport, "other", http.NewServeMux())
	defer other.Close()
	other.Connect(map[string]string{n.cfg.Name: n.cfg.Peer})
	eventually(t, "a large message waits", func() bool {
		n.Log.cfg.Mesh.Send("other", peer.Log, large)
		return n.BytesWait()
	})
	eventually(t, "it has left", func() bool { return !n.BytesWait() })
}
