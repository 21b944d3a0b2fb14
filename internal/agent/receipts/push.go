package receipts

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api/compact"
	"github.com/meridian-network/belay/internal/agentlink"
)

// readAheadBytes is less than a frame, so that most of one is read straight into its place.
const readAheadBytes = 16 << 10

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
// After an empty record comes a frame of package compact, in the place of its receipts.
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
	c.fill(b, func(io.Writer) error {
		return readPush(bufio.NewReaderSize(body, readAheadBytes), b, func(hash common.Hash) {
			c.mu.Lock()
			defer c.mu.Unlock()
			b.hash, c.byHash[hash] = hash, b
			wake()
		})
	})
	return b.arrived.Load().err
}

func readPush(body *bufio.Reader, into *block, name func(common.Hash)) error {
	frames := compact.NewWriter(into)
	var record []byte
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
		record = slices.Grow(record[:0], int(size))[:size]
		if _, err := io.ReadFull(body, record); err != nil {
			return err
		}
		switch size {
		case 0:
			err = errors.Join(frames.Flush(), readFrame(body, into))
		case common.HashLength:
			sealed = true
			name(common.Hash(record))
		default:
			err = frames.Add(record)
		}
		if err != nil {
			return err
		}
	}
}

// readFrame passes a frame on as it is. Validators check it.
func readFrame(body *bufio.Reader, into *block) error {
	size, err := binary.ReadUvarint(body)
	if err != nil {
		return err
	} else if size == 0 || size > 2*compact.MaxReceiptBytes {
		return compact.ErrMalformed
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(body, frame); err != nil {
		return err
	}
	return into.keep(frame)
}
