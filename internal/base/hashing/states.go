package hashing

// zeroBlock changes no state that it is absorbed into.
var zeroBlock [blockBytes]byte

// States lends an empty batch's Keccak states to a caller that absorbs its own inputs. Word w of lane k is at w*lanes + k.
func (b *Batch) States() (words []uint64, lanes int) { return b.words[:stateWords*b.lanes], b.lanes }

// Permute applies Keccak's permutation to each of the [Batch.States].
func (b *Batch) Permute() {
	for lane := range b.inputs {
		b.inputs[lane] = &zeroBlock[0]
	}
	b.absorb(&b.words, b.inputs[:], 1)
}
