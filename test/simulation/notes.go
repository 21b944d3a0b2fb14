package main

// kept returns where a note is kept. All others are lost.
func (m *machine) kept(path string) *[]byte {
	switch path {
	case "log.memory":
		return &m.memory
	case "moves":
		return &m.disk.moves
	}
	return new([]byte)
}

func (m *machine) ReadNote(path string) []byte        { return *m.kept(path) }
func (m *machine) WriteNote(path string, text []byte) { *m.kept(path) = text }
func (m *machine) SyncNote(string)                    {}
func (m *machine) ListNotes(string) []string          { return nil }
