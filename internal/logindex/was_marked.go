package logindex

// WasMarked reports whether the disk has a mark of finality for a block, even one that does not count. See marks.go.
func (x *Index) WasMarked(id BlockID) bool {
	mark := x.Disk.mark(id.Height)
	return mark != nil && mark.Hash == id.Hash
}
