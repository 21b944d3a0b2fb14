package receipts

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/compact"
)

const readAheadBytes = 128 << 10

var (
	errUnnamed     = errors.New("give the block's parent, number and timestamp")
	errUnsealed    = errors.New("the push ends without the block's hash")
	errLongReceipt = errors.New("a pushed receipt is too long")
	errSealedTwice = errors.New("the push has two hashes")
)

// Pushes returns the handler to which a sequencer sends a block while it executes:
//
//	PUT /v1/blocks?parent=HASH&number=N&timestamp=N
//	body     | record | record | ...
//	record   | bytes that follow: uvarint | a receipt, as its trie holds it; or the block's hash |
//
// No receipt is as short as a hash. The hash may overtake receipts, so that validators can start on those that have come.
func (c *Cache) Pushes() http.Handler {
	paths := http.NewServeMux()
	paths.HandleFunc("PUT /v1/blocks", func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(blockTimeout)) // Else the reads fail anyway.
		draft, err := parseDraft(r.URL.Query())
		if err == nil {
			err = c.takePush(draft, r.Body)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
	return paths
}

func parseDraft(query url.Values) (draft agentlink.Draft, err error) {
	var numberErr, timestampErr error
	draft.Number, numberErr = strconv.ParseUint(query.Get("number"), 0, 64)
	draft.Timestamp, timestampErr = strconv.ParseUint(query.Get("timestamp"), 0, 64)
	if errors.Join(numberErr, timestampErr, draft.Parent.UnmarshalText([]byte(query.Get("parent")))) != nil {
		return draft, errUnnamed
	}
	return draft, nil
}

func (c *Cache) takePush(draft agentlink.Draft, body io.Reader) error {
	b := &block{cache: c, draft: draft, named: make(chan struct{})}
	wake := sync.OnceFunc(func() { close(b.named) })
	defer wake()
	c.mu.Lock()
	err := c.admit(b)
	if err == nil {
		b.draft.ID = c.lastDraft.Load().ID + 1
		c.lastDraft.Store(b.draft)
	}
	c.mu.Unlock()
	if err != nil {
		return err
	}
	c.fill(b, func(frames io.Writer) error {
		return readPush(bufio.NewReaderSize(body, readAheadBytes), compact.NewWriter(frames), func(hash common.Hash) {
			c.mu.Lock()
			defer c.mu.Unlock()
			b.hash, c.byHash[hash] = hash, b
			wake()
		})
	})
	return b.arrived.Load().err
}

func readPush(body *bufio.Reader, frames *compact.Writer, name func(common.Hash)) error {
	for sealed := false; ; {
		size, err := binary.ReadUvarint(body)
		switch {
		case errors.Is(err, io.EOF) && sealed:
			return frames.Close()
		case errors.Is(err, io.EOF):
			return errUnsealed
		case err != nil:
			return err
		case size > compact.MaxReceiptBytes:
			return errLongReceipt
		case size == common.HashLength && sealed:
			return errSealedTwice
		}
		record, err := readRecord(body, int(size))
		if err != nil {
			return err
		}
		if size == common.HashLength {
			sealed = true
			name(common.Hash(record))
		} else if err := frames.Add(record); err != nil {
			return err
		}
	}
}

// readRecord returns bytes that are good until the next read. It copies them only if some have yet to arrive.
func readRecord(body *bufio.Reader, size int) ([]byte, error) {
	if record, err := body.Peek(min(size, body.Buffered())); err == nil && len(record) == size {
		_, err = body.Discard(size)
		return record, err
	}
	record := make([]byte, size)
	_, err := io.ReadFull(body, record)
	return record, err
}
