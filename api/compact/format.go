// Package compact is the form in which an agent sends a block's receipts. It has about a fifth of the bytes of
// debug_getRawReceipts. It is lossless for any bytes, and its reader knows nothing of receipts. So a new kind of
// receipt needs no change here, and the receipt root checks all that was read. See journal/compact-receipts.md.
//
//	stream   | frame | frame | ... | 8 zero bytes |
//	frame    | bytes of its body: 4 | bytes of its receipts, expanded: 4 | receipt | receipt | ... |
//	receipt  | its bytes, expanded: uvarint | step | step | ... |
//
// Each step adds some bytes to its receipt:
//
//	| zeros, below 254: 1 | n: 1 | n bytes |           that many zeros, and then those bytes
//	| 254 | n: 1 | offset: 4 |                         n bytes from earlier in the frame's expanded receipts
//	| 255 | n: 1 | n times (place: 1 | value: 1) |     a bloom: 256 bytes, all zero but those
//
// Integers are little-endian. A frame needs no other, so frames are read side by side.
package compact

const (
	headBytes = 8

	copyStep, bloomStep = 254, 255
	maxZeros            = copyStep - 1
	maxRun              = 255
	bloomBytes          = 256

	// MaxReceiptBytes bounds the work that one frame can cause. A block with a longer receipt must be read from its node.
	MaxReceiptBytes = 4 << 20
	// maxFrameBytes has room for the receipts before such a one, and for bytes that do not compress.
	maxFrameBytes = MaxReceiptBytes + 2*frameBytes
)
