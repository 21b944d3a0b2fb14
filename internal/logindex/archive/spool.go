package archive

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/meridian-network/belay/internal/logindex"
)

// A busy chain's object is a hundred megabytes, so it is assembled in a file. If the disk has no room for that, it is
// assembled in memory, one at a time: a full disk can make room only once its segments are archived.

const maxMemorySpoolBytes, spoolChunkBytes = 512 << 20, 1 << 20

var errNoSpool = errors.New("there is no room to assemble a segment")

// spool holds an object while it is assembled. The errors of its writes wrap errNoSpool.
type spool interface {
	io.ReaderAt
	io.WriterAt
}

// fileSpool has no name, so a crash leaves nothing. It keeps out of the reserve.
type fileSpool struct {
	file      *os.File
	disk      *logindex.Disk
	sizeBytes int64
}

func newSpool(d *logindex.Disk) (*fileSpool, error) {
	file, err := os.CreateTemp(d.Folder(), "upload-")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNoSpool, err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(errNoSpool, err, file.Close())
	}
	return &fileSpool{file: file, disk: d}, nil
}

func (s *fileSpool) Close() error { return s.file.Close() }

func (s *fileSpool) ReadAt(data []byte, offset int64) (int, error) {
	return s.file.ReadAt(data, offset)
}

func (s *fileSpool) WriteAt(data []byte, offset int64) (int, error) {
	if end := offset + int64(len(data)); end > s.sizeBytes {
		if spare, _ := s.disk.Space(); spare < end-s.sizeBytes {
			return 0, errNoSpool
		}
		s.sizeBytes = end
	}
	written, err := s.file.WriteAt(data, offset)
	if err != nil {
		return written, fmt.Errorf("%w: %w", errNoSpool, err)
	}
	return written, nil
}

// memorySpool is in chunks, so that it never holds an object twice as it grows.
type memorySpool []*[spoolChunkBytes]byte

func (s *memorySpool) WriteAt(data []byte, offset int64) (written int, _ error) {
	end := offset + int64(len(data))
	if end > maxMemorySpoolBytes {
		return 0, errNoSpool
	}
	for int64(len(*s))*spoolChunkBytes < end {
		*s = append(*s, new([spoolChunkBytes]byte))
	}
	for written < len(data) {
		written += copy(s.from(offset+int64(written)), data[written:])
	}
	return written, nil
}

func (s *memorySpool) ReadAt(data []byte, offset int64) (read int, _ error) {
	if offset+int64(len(data)) > int64(len(*s))*spoolChunkBytes {
		return 0, io.EOF
	}
	for read < len(data) {
		read += copy(data[read:], s.from(offset+int64(read)))
	}
	return read, nil
}

// from returns the rest of the chunk that has an offset.
func (s *memorySpool) from(offset int64) []byte {
	return (*s)[offset/spoolChunkBytes][offset%spoolChunkBytes:]
}
