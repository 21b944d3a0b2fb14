package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/syndtr/goleveldb/leveldb/journal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// ErrDamaged is returned for a file that has changed since it was written.
var ErrDamaged = errors.New("the file is damaged")

// A file is a series of records in LevelDB's log format, which frames and checksums them.
// Each begins with a stamp:
//
//	┌─────────────────────────────────┬───────────────────┬─────────────────────────┬─────────┐
//	│ the file's random signature (8) │ record number (8) │ the signature again (8) │ payload │
//	└─────────────────────────────────┴───────────────────┴─────────────────────────┴─────────┘
//
// A log's first record is its checkpoint's position and roster, and the second is the checkpoint's
// data. Each later one is a batch of entries, and is synced before the next is begun.
const signatureBytes, stampBytes = 8, 24

type writer struct {
	journal   *journal.Writer
	signature [signatureBytes]byte
	records   uint64
}

func newWriter(w io.Writer) *writer {
	fresh := &writer{journal: journal.NewWriter(w)}
	rand.Read(fresh.signature[:])
	return fresh
}

func (w *writer) write(payload []byte) error {
	record, err := w.journal.Next()
	if err != nil {
		return err
	}
	w.records++
	_, _ = record.Write(slices.Concat(w.signature[:], binary.BigEndian.AppendUint64(nil, w.records), w.signature[:]))
	_, _ = record.Write(payload)
	return w.journal.Flush() // which has the writes' error too
}

// readRecords returns the payloads up to the first record that is not whole. A loss of power can
// tear only the last record. So if the stamp of a still later one is anywhere, the file is damaged.
func readRecords(file []byte) (payloads [][]byte, err error) {
	var signature []byte
	for reader := journal.NewReader(bytes.NewReader(file), nil, true, true); ; {
		var whole []byte
		record, err := reader.Next()
		if err == nil {
			whole, err = io.ReadAll(record)
		}
		if err != nil || len(whole) < stampBytes || binary.BigEndian.Uint64(whole[signatureBytes:]) != uint64(len(payloads)+1) {
			break
		}
		signature, payloads = whole[:signatureBytes], append(payloads, whole[stampBytes:])
	}
	if len(payloads) == 0 {
		return nil, ErrDamaged
	}
	// A number counts only between two signatures. A tear, or one of the format's own headers, may cut a stamp in two.
	for rest := file; ; {
		var found bool
		if _, rest, found = bytes.Cut(rest, signature); !found || len(rest) < stampBytes-signatureBytes {
			return payloads, nil
		}
		if bytes.HasPrefix(rest[8:], signature) && binary.BigEndian.Uint64(rest) > uint64(len(payloads)+1) {
			return nil, fmt.Errorf("%w: in record %d", ErrDamaged, len(payloads)+1)
		}
	}
}

// logFormat is that of the file, its rosters and its entries. The records in them have their own rules.
const logFormat = 1

type checkpointHeader struct {
	Position protocol.Position
	Roster   protocol.Roster
	Format   uint64 `rlp:"optional"`
}

func (w *writer) writeCheckpoint(c *protocol.Checkpoint) error {
	header, err := rlp.EncodeToBytes(&checkpointHeader{c.Position, c.Roster, logFormat})
	if err != nil {
		return err
	}
	return errors.Join(w.write(header), w.write(c.Data))
}

func (w *writer) writeEntries(entries []*raftpb.Entry) error {
	batch, err := proto.Marshal(&raftpb.Message{Entries: entries}) // raft's only type that holds a list of them
	if err != nil {
		return err
	}
	return w.write(batch)
}

// Encode writes a log in the form of its file.
func Encode(to io.Writer, log *protocol.Log) error { return newWriter(to).writeLog(log) }

// Signature tells a file from all others.
type Signature = [signatureBytes]byte

// HeadBytes is the length of a file up to the end of its first signature. The format's own header comes before that.
const HeadBytes = 7 + signatureBytes

// SignatureOf returns the signature of a file, of which it needs [HeadBytes].
func SignatureOf(head []byte) Signature { return Signature(head[HeadBytes-signatureBytes:]) }

// EncodeAs is [Encode] with a signature that nobody could have foreseen. It gives the same bytes each time.
func EncodeAs(signature Signature, to io.Writer, log *protocol.Log) error {
	return (&writer{journal: journal.NewWriter(to), signature: signature}).writeLog(log)
}

func (w *writer) writeLog(log *protocol.Log) error {
	return errors.Join(w.writeCheckpoint(log.Checkpoint), w.writeEntries(log.Entries))
}

// checkFormat fails if a log's first record is the header of another format. The format is its third field, for ever.
func checkFormat(first []byte) error {
	var header struct {
		Position, Roster rlp.RawValue
		Format           uint64         `rlp:"optional"`
		Later            []rlp.RawValue `rlp:"tail"`
	}
	switch err := rlp.DecodeBytes(first, &header); {
	case err != nil:
		return fmt.Errorf("%w: it has no header", ErrDamaged)
	case header.Format < logFormat:
		return format.ErrTooOld
	case header.Format > logFormat:
		return format.Later("the log", header.Format, logFormat)
	case rlp.DecodeBytes(first, new(checkpointHeader)) != nil:
		return fmt.Errorf("%w: the log's header has unknown fields", format.ErrLater)
	}
	return nil
}

// Decode reads a log's file. Its error is an [ErrDamaged], unless the format is another.
func Decode(file []byte) (*protocol.Log, error) {
	records, err := readRecords(file)
	if err != nil {
		return nil, err
	}
	if err := checkFormat(records[0]); err != nil {
		return nil, err
	}
	var header checkpointHeader
	if len(records) < 3 || rlp.DecodeBytes(records[0], &header) != nil { // a file is put in place with its first batch
		return nil, fmt.Errorf("%w: it has no whole checkpoint", ErrDamaged)
	}
	log := &protocol.Log{Checkpoint: &protocol.Checkpoint{Position: header.Position, Roster: header.Roster}}
	if len(records[1]) > 0 {
		log.Checkpoint.Data = records[1]
	}
	for _, record := range records[2:] {
		var batch raftpb.Message
		if err = proto.Unmarshal(record, &batch); err == nil {
			err = log.Extend(batch.GetEntries())
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return log, nil
}
