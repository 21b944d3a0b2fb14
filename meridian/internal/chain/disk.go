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
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/meridian-network/belay/meridian/internal/traffic"
)

// disk is a node's folder. Nothing is synced: it survives kill -9, not the loss of power.
//
//	journal        a line of JSON for each block stored, each move of the head, and each distortion
//	history        the blocks below the anchor: see history.go
//	bodies/HASH    a line of JSON with the header and the descriptor, then for each consumed message:
//	               | chain | number | log index (uvarints) | content (8 bytes) |
//
// A body is written before the journal names its block, so only the journal's tail can be torn.
type disk struct {
	dir     string
	journal *os.File
	// size is the journal's length. grown is closed, and forgotten, when that grows.
	size  int64
	grown chan struct{}
}

// entry is a line of the journal: a Block, a Distortion, or else a move to Head.
type entry struct {
	Block      *Block      `json:"block,omitempty"`
	Distortion *distortion `json:"distortion,omitempty"`
	Head       common.Hash `json:"head,omitzero"`
	Finalized  uint64      `json:"finalized,omitzero"`
	At         time.Time   `json:"at,omitzero"`
	// Copied is how much of its primary's journal a replica had read when it made the move.
	Copied int64 `json:"copied,omitzero"`
}

// body is what a node keeps of a block, and from which it can make the rest again.
type body struct {
	Header   *types.Header
	Contents Contents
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
	d := &disk{dir: dir, journal: journal}
	if err := d.replay(replay); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", journal.Name(), err), journal.Close())
	}
	return d, nil
}

func (d *disk) replay(apply func(entry) error) error {
	lines := bufio.NewReader(d.journal)
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return d.journal.Truncate(d.size)
		}
		var e entry
		if err := errors.Join(err, json.Unmarshal(line, &e)); err != nil {
			return err
		}
		if err := apply(e); err != nil {
			return err
		}
		d.size += int64(len(line))
	}
}

func (d *disk) append(e entry) error {
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	if _, err := d.journal.Write(append(line, '\n')); err != nil {
		return err
	}
	d.size += int64(len(line)) + 1
	if d.grown != nil {
		close(d.grown)
		d.grown = nil
	}
	return nil
}

// growth returns a channel that is closed at the next append.
func (d *disk) growth() <-chan struct{} {
	if d.grown == nil {
		d.grown = make(chan struct{})
	}
	return d.grown
}

func (d *disk) bodyPath(hash common.Hash) string { return filepath.Join(d.dir, "bodies", hash.Hex()) }

// file returns the body as it is on disk.
func (b *body) file() ([]byte, error) {
	out, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	const usualLogBytes = 14
	out = append(slices.Grow(out, 1+usualLogBytes*len(b.Contents.Consumed)), '\n')
	for _, log := range b.Contents.Consumed {
		for _, n := range [...]uint64{uint64(log.Chain), log.Number, uint64(log.Index)} {
			out = binary.AppendUvarint(out, n)
		}
		out = binary.BigEndian.AppendUint64(out, log.Content)
	}
	return out, nil
}

func (d *disk) readFile(hash common.Hash) ([]byte, error) {
	file, err := os.ReadFile(d.bodyPath(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errPruned
	}
	return file, err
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
