package notes

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"

	"github.com/meridian-network/belay/internal/base/format"
)

// version is that of every note, and is not written. A later release that changes the meaning of a note makes it an
// object with the member "format", and a higher number there. See docs/internals/formats.md.
const version = 1

// File is the path of one note.
type File string

// Read decodes the note. It ignores members that it does not know.
func (f File) Read(into any) error {
	text, err := f.Bytes()
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// Bytes returns all that the file holds.
func (f File) Bytes() ([]byte, error) {
	file, err := f.open()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// MayExist is false only if the note is known not to be there.
func (f File) MayExist() bool { return !isMissing(string(f)) }

// Recall returns what a note holds, or the zero value if it is missing or damaged.
func Recall[T any](f File) (note T) {
	if f.Read(&note) != nil {
		return *new(T)
	}
	return note
}

// Replace writes the note in one step. Once it returns, the note outlasts a loss of power.
func (f File) Replace(note any) error { return encode(note, f.replace) }

// Create writes a note that holds nothing, and its folder.
func (f File) Create() error {
	if err := f.folder().Make(); err != nil {
		return err
	}
	return f.Replace(struct{}{})
}

// ReplaceBytes is Replace, for what is encoded already.
func (f File) ReplaceBytes(data []byte) error { return f.replace(data) }

// ReplaceUnsynced is Replace, for a note that is of no use after a reboot.
func (f File) ReplaceUnsynced(note any) error { return encode(note, f.replaceUnsynced) }

// Overwrite is the quickest write. Until [File.Sync], a loss of power may leave the note old, or damaged.
func (f File) Overwrite(note any) error { return encode(note, f.overwrite) }

func encode(note any, write func([]byte) error) error {
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return write(text)
}

// checkFormat fails only for a later version. Damage is left to whoever needs the note.
func (f File) checkFormat() error {
	file, err := f.open()
	if err != nil {
		return nil
	}
	defer file.Close()
	var versioned struct{ Format uint64 }
	_ = json.NewDecoder(file).Decode(&versioned)
	if versioned.Format > version {
		return format.Later(string(f), versioned.Format, version)
	}
	return nil
}

func (f File) folder() Folder { return Folder(filepath.Dir(string(f))) }

// Folder is the path of a folder of notes.
type Folder string

// File returns the note with a name.
func (f Folder) File(name string) File { return File(filepath.Join(string(f), name)) }

// Files lists the notes whose names have a prefix, in order. A missing folder has none.
func (f Folder) Files(prefix string) (files []File) {
	for _, name := range f.names() {
		if strings.HasPrefix(name, prefix) {
			files = append(files, f.File(name))
		}
	}
	return files
}
