package ethrpc

import (
	"compress/gzip"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestOnlyADistantNodeWithModestReceiptsIsAskedToCompress(t *testing.T) {
	var p *proxy
	var compressed atomic.Int64
	p = behindProxy(t, func(w http.ResponseWriter, r *http.Request, body string) bool {
		time.Sleep(nearRoundTrip)
		if r.Header.Get("Accept-Encoding") != "gzip" {
			return false
		}
		if strings.Contains(body, "Receipts") {
			compressed.Add(1)
		}
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		_, _ = p.answer([]byte(body), nil).WriteTo(zipped)
		return zipped.Close() == nil
	})
	read := func(wantCompressed int64) {
		t.Helper()
		if err := p.readNewBlock(t); err != nil || compressed.Load() != wantCompressed {
			t.Fatalf("%d replies were compressed, want %d: %v", compressed.Load(), wantCompressed, err)
		}
	}
	read(1)
	read(2)
	p.chain.receiptsBytes.Store(2 * maxCompressedBytes)
	read(2)
	p.chain.receiptsBytes.Store(0)
	p.chain.Nodes().Nodes[0].heads.near.Store(true)
	read(2)
	if n := p.connections.Load(); n != 1 {
		t.Errorf("it took %d connections", n)
	}
}

func TestARefusalAsTooManyCountsEvenIfItsBodyCannotBeUncompressed(t *testing.T) {
	p := behindProxy(t, func(w http.ResponseWriter, _ *http.Request, _ string) bool {
		w.Header().Set("Content-Encoding", "gzip")
		return refuse(w, http.StatusTooManyRequests, 1, "no")
	})
	if err := p.readNewBlock(t); !errors.Is(err, ErrThrottled) {
		t.Errorf("got %v", err)
	}
}
