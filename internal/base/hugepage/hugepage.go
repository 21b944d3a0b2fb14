// Package hugepage puts Go's heap on the kernel's huge pages.
//
// A check touches a few bytes in each of many pages, so most of its time goes on finding those pages, above all in a
// virtual machine. Many systems give huge pages only to a process that asks, and Go does not. See journal/target.md.
package hugepage

// pieceBytes is small because Go clears the whole of a new object if any of its addresses has been used before.
const pieceBytes = 8 << 20

// Untouched returns about so much of the heap, which takes hardly any memory until it is written.
func Untouched(bytes int64) [][]byte {
	pieces := make([][]byte, bytes/pieceBytes)
	for k := range pieces {
		pieces[k] = make([]byte, pieceBytes)
	}
	return pieces
}
