package chain

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// appendHex is [hex.AppendEncode], a word at a time. A node turns a gigabyte a second into hex.
func appendHex(out, data []byte) []byte {
	const wordBytes, zeros = 8, 0x3030303030303030
	whole := len(data) / wordBytes * wordBytes
	start := len(out)
	out = slices.Grow(out, 2*len(data))[:start+2*whole]
	for to := out[start:]; len(data) >= wordBytes && len(to) >= 2*wordBytes; data, to = data[wordBytes:], to[2*wordBytes:] {
		low, high := uint64(zeros), uint64(zeros)
		if word := binary.LittleEndian.Uint64(data); word != 0 { // Most of a bloom is zero.
			low, high = hexDigits(uint32(word)), hexDigits(uint32(word>>32))
		}
		binary.LittleEndian.PutUint64(to, low)
		binary.LittleEndian.PutUint64(to[wordBytes:], high)
	}
	return hex.AppendEncode(out, data)
}

// hexDigits gives each half of four bytes a byte of its own, and turns all eight into digits together.
func hexDigits(four uint32) uint64 {
	x := uint64(four)
	x = (x | x<<16) & 0x0000ffff0000ffff
	x = (x | x<<8) & 0x00ff00ff00ff00ff
	x = (x>>4 | x<<8) & 0x0f0f0f0f0f0f0f0f
	letters := ((x + 0x0606060606060606) >> 4) & 0x0101010101010101
	return x + 0x3030303030303030 + letters*('a'-'9'-1)
}
