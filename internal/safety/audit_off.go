//go:build !invariants

package safety

// newestBlocks is how many blocks of a [branch] are never packed.
const newestBlocks = 64

func (*State) audit() {}
