package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// File is one stream of one incarnation of a node.
type File struct {
	Path string
	Node string
	// If shares is above 1, the file stands for only one chunk in so many, from number share on.
	share, shares int
	bytes         int64
}

// Split returns files that have each of this one's chunks once between them, and about so many bytes each, or fewer.
func (f File) Split(bytes int64) []File {
	all := make([]File, 1+f.bytes/bytes)
	for k := range all {
		all[k] = f
		all[k].share, all[k].shares = k, len(all)
	}
	return all
}

// Find lists the files of a stream in and below dirs. Of files with the same
// name, as when one was copied between machines, it keeps the longest.
func Find(stream Stream, dirs ...string) ([]File, error) {
	var files []File
	seen := map[string]int{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != string(stream) {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		node, _, _ := strings.Cut(entry.Name(), ".")
		file := File{Path: path, Node: node, bytes: info.Size()}
		if old, ok := seen[entry.Name()]; !ok {
			seen[entry.Name()] = len(files)
			files = append(files, file)
		} else if file.bytes > files[old].bytes {
			files[old] = file
		}
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// Chunk is a piece of a file that can be decoded alone.
type Chunk []byte

// Chunks yields the file's chunks. A torn tail ends the file quietly, but damage
// before the tail is an error: a judge must not overlook what it cannot read.
func (f File) Chunks() iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		in, err := os.Open(f.Path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer in.Close()
		buffered := bufio.NewReader(in)
		for number := 0; ; number++ {
			chunk, err := readChunk(buffered)
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return
			} else if err != nil {
				yield(nil, fmt.Errorf("%s: %w", f.Path, err))
				return
			} else if number%max(1, f.shares) == f.share && !yield(chunk, nil) {
				return
			}
		}
	}
}

const maxChunkBytes = 1 << 28

func readChunk(in io.Reader) (Chunk, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxChunkBytes {
		return nil, fmt.Errorf("damaged chunk of %d bytes", length)
	}
	chunk := make(Chunk, length)
	if _, err := io.ReadFull(in, chunk); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(chunk) != binary.BigEndian.Uint32(header[4:]) {
		return nil, errors.New("damaged chunk: wrong checksum")
	}
	return chunk, nil
}

var unpacker = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxChunkBytes))
})

// zstdMagic begins the chunks of histories that were saved with zstd. No block of Snappy begins so.
const zstdMagic = "\x28\xb5\x2f\xfd"

func (c Chunk) unpack() ([]byte, error) {
	if !bytes.HasPrefix(c, []byte(zstdMagic)) {
		if length, err := s2.DecodedLen(c); err != nil || length > maxChunkBytes {
			return nil, s2.ErrCorrupt
		}
		return s2.Decode(nil, c)
	}
	decoder, err := unpacker()
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(c, nil)
}

// Records decodes the chunk.
func (c Chunk) Records() ([]Record, error) {
	plain, err := c.unpack()
	if err != nil {
		return nil, err
	}
	var records []Record
	for in := (coder{buf: plain, reading: true}); len(in.buf) > 0; {
		r, err := in.read()
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}

// Records yields the file's records, in the order in which they were written.
func (f File) Records() iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for chunk, err := range f.Chunks() {
			var records []Record
			if err == nil {
				records, err = chunk.Records()
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, r := range records {
				if !yield(r, nil) {
					return
				}
			}
		}
	}
}
