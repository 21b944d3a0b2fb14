package chain

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// disk is a node's folder. Nothing is synced: it survives kill -9, not the loss of power.
//
//	journal        a line of JSON for each block stored and each move of the head
//	bodies/HASH    a line of JSON with the header and the descriptor, then for each consumed message:
//	               | chain | number | log index (uvarints) | content (8 bytes) |
//
// A body is written before the journal names its block, so only the journal's tail can be torn.
type disk struct {
	dir     string
	journal *os.File
}

// entry is a line of the journal: a Block, or else a move to Head.
type entry struct {
	Block     *Block      `json:"block,omitempty"`
	Head      common.Hash `json:"head,omitzero"`
	Finalized uint64      `json:"finalized,omitzero"`
}

// body is what a node keeps of a block, and from which it can make the rest again.
type body struct {
	Header       *types.Header
	Transactions []common.Hash
	Contents     Contents
}

var errPruned = errors.New("pruned history unavailable")

// openDisk opens a folder, or makes it, and replays its journal.
func openDisk(dir string, replay func(entry) error) (*disk, error) {
	if err := os.MkdirAll(filepath.Join(dir, "bodies"), 0o755); err != nil {
		return nil, err
	}
	journal, err := os.OpenFile(filepath.Join(dir, "journal"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	d := &disk{dir, journal}
	if err := d.replay(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", journal.Name(), err), journal.Close())
	}
	return d, nil
}

func (d *disk) replay(apply func(entry) error) error {
	lines, whole := bufio.NewReader(d.journal), int64(0)
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return d.journal.Truncate(whole)
		}
		var e entry
		if err := errors.Join(err, json.Unmarshal(line, &e)); err != nil {
			return err
		}
		if err := apply(e); err != nil {
			return err
		}
		whole += int64(len(line))
	}
}

func (d *disk) append(e entry) error { return json.NewEncoder(d.journal).Encode(e) }

func (d *disk) bodyPath(hash common.Hash) string { return filepath.Join(d.dir, "bodies", hash.Hex()) }

func (d *disk) writeBody(hash common.Hash, b *body) error {
	out, err := json.Marshal(b)
	if err != nil {
		return err
	}
	out = append(out, '\n')
	for _, log := range b.Contents.Consumed {
		for _, n := range [...]uint64{uint64(log.Chain), log.Number, uint64(log.Index)} {
			out = binary.AppendUvarint(out, n)
		}
		out = binary.BigEndian.AppendUint64(out, log.Content)
	}
	return os.WriteFile(d.bodyPath(hash), out, 0o644)
}

// readBody reads a body; with its consumed messages, which are its bulk, only if whole is set.
func (d *disk) readBody(hash common.Hash, whole bool) (*body, error) {
	file, err := os.Open(d.bodyPath(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errPruned
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	in, b := bufio.NewReader(file), new(body)
	line, err := in.ReadBytes('\n')
	if err := errors.Join(err, json.Unmarshal(line, b)); err != nil || !whole {
		return b, err
	}
	for {
		if _, err := in.Peek(1); errors.Is(err, io.EOF) {
			return b, nil
		}
		log, err := readLog(in)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name(), err)
		}
		b.Contents.Consumed = append(b.Contents.Consumed, log)
	}
}

func readLog(in *bufio.Reader) (log traffic.Log, err error) {
	var fields [3]uint64
	for i := range fields {
		if fields[i], err = binary.ReadUvarint(in); err != nil {
			return log, err
		}
	}
	log = traffic.Log{Chain: int(fields[0]), Number: fields[1], Index: uint32(fields[2])}
	err = binary.Read(in, binary.BigEndian, &log.Content)
	return log, err
}

func (d *disk) removeBody(hash common.Hash) error {
	if err := os.Remove(d.bodyPath(hash)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
