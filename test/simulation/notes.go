package main

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// A machine keeps all of a validator's side files. Those in the data folder go with its disk, and those beside the
// configuration stay.

const dataDir, configFile = "data", "etc/belay.yaml"

// noteFile is what a process reads, and what a reboot may leave of that. Either is nil for no file.
type noteFile struct{ text, synced []byte }

type noteFiles map[string]noteFile // by path

func (m *machine) notesAt(name string) noteFiles {
	files := &m.configNotes
	if strings.HasPrefix(name, dataDir) {
		files = &m.disk.notes
	}
	if *files == nil {
		*files = noteFiles{}
	}
	return *files
}

func (m *machine) ReadNote(name string) []byte { return m.notesAt(name)[name].text }

func (m *machine) WriteNote(name string, text []byte) {
	files := m.notesAt(name)
	if files[name].text == nil {
		m.count("path: a side file is made: " + kindOfNote(name))
	}
	files[name] = noteFile{text, files[name].synced}
}

func kindOfNote(name string) string {
	if path.Ext(name) == ".json" {
		return path.Dir(name)
	}
	return name
}

func (m *machine) SyncNote(name string) {
	text := m.ReadNote(name)
	m.notesAt(name)[name] = noteFile{text, text}
}

func (m *machine) ListNotes(folder string) (names []string) {
	for name, file := range m.notesAt(folder) {
		if path.Dir(name) == folder && file.text != nil {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names
}

// spoilNotes follows a reboot. A write that was not synced may be lost, or its second half.
// The voters and the counts may be lost altogether, as no promise rests on them.
func (m *machine) spoilNotes() {
	for _, files := range []noteFiles{m.configNotes, m.disk.notes} {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if file := files[name]; !slices.Equal(file.text, file.synced) {
				left := pick(m.world, file.text, file.synced, file.text[:len(file.text)/2])
				files[name] = noteFile{left, left}
			}
		}
	}
	if m.oneIn(2) {
		m.count("fault: side files are lost")
		delete(m.configNotes, string(notes.Of(&m.config).Voters()))
		delete(m.configNotes, string(notes.Of(&m.config).Counts()))
	}
}

// archive has the digest of an object of the first chain agreed. There is no object store, so none is ever read.
func (w *world) archive() {
	w.anyVoter().client(func(m *machine) {
		ctx, cancel := sched.WithTimeout(context.Background(), time.Second)
		defer cancel()
		err := m.validator.Archive(ctx, w.chains[0].id)
		w.note("%s proposes the digest of an object: %v", m.name, err)
	})
}

// lacksNotedDigest reports whether the validator has a note of that digest, which the log has yet to get back.
// Only a chain's nodes can show that the note is of this history.
func (m *machine) lacksNotedDigest() bool {
	hasNote := func(folder notes.Folder) bool { return len(m.ListNotes(string(folder))) > 0 }
	noted, c := slices.ContainsFunc(notes.Of(&m.config).Digests(), hasNote), m.chains[0]
	return noted && !c.dead() && !m.validator.HasArchived(c.id)
}
