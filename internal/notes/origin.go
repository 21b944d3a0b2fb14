package notes

// A copy of a voter's folders would pass for a restart. But no program that copies files can keep the times of their birth.
// So each of two notes holds that of its own file. A snapshot of a whole file system keeps them, and is not noticed.

// LogOrigin is the one in the log's folder.
func (p Place) LogOrigin() File { return Folder(p.Log).File("origin") }

func (p Place) memoryOrigin() File { return p.Memory() + ".origin" }

// IsCopy reports whether the log's folder is known to be a copy, with no original memory that would show what it lacks.
func (p Place) IsCopy() bool {
	remembers := p.memoryOrigin().isOriginal() && p.Mark().Read(new(struct{})) == nil
	return p.LogOrigin().isCopy() && !remembers
}

// MemoryIsCopy reports whether the memory files are known to be copies.
func (p Place) MemoryIsCopy() bool { return p.memoryOrigin().isCopy() }

func (f File) isCopy() bool {
	noted, born := Recall[int64](f), f.birthNanos()
	return noted != 0 && born != 0 && noted != born
}

func (f File) isOriginal() bool {
	noted := Recall[int64](f)
	return noted != 0 && noted == f.birthNanos()
}

// MakeOriginal has the folders count as no copies from now on. A note that cannot be written shows nothing.
func (p Place) MakeOriginal() {
	for _, f := range []File{p.LogOrigin(), p.memoryOrigin()} {
		if !f.isOriginal() && f.Overwrite(0) == nil && f.Overwrite(f.birthNanos()) == nil {
			f.Sync()
		}
	}
}
