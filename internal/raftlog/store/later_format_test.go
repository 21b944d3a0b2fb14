package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// The format rises when records come to mean something else, so this version must not replay such a log.
func TestDecodeRefusesALaterFormat(t *testing.T) {
	header, err := rlp.EncodeToBytes(&checkpointHeader{Position: protocol.Position{Term: 1, Index: 1}, Format: logFormat + 1})
	must(t, err)
	var file bytes.Buffer
	w := newWriter(&file)
	must(t, w.write(header))
	must(t, w.write([]byte("state")))
	must(t, w.writeEntries(entry(1, 2, 10)))

	if _, err := Decode(file.Bytes()); !errors.Is(err, format.ErrLater) {
		t.Errorf("a log of format %d is read as one of format %d", logFormat+1, logFormat)
	}
}
