// Package unhex decodes the hex in which nodes send receipts, and clients their checks. See journal/compact-receipts.md for its speed.
package unhex

import "encoding/binary"

// InPlace decodes hex into its own first half. It does not check the digits: the receipt root checks the result.
func InPlace(hex []byte) []byte { return portable(hex, vector(hex)) }

// portable goes on after n bytes of the result, eight digits at a time.
func portable(hex []byte, n int) []byte {
	for ; 2*n+8 <= len(hex); n += 4 {
		binary.LittleEndian.PutUint32(hex[n:], decodeEight(binary.LittleEndian.Uint64(hex[2*n:])))
	}
	nibble := func(digit byte) byte { return digit&0x0f + 9*(digit>>6&1) }
	for ; 2*n+2 <= len(hex); n++ {
		hex[n] = nibble(hex[2*n])<<4 | nibble(hex[2*n+1])
	}
	return hex[:n]
}

const lanes = 0x0101010101010101

func decodeEight(x uint64) uint32 {
	x = x&(lanes*0x0f) + 9*(x>>6&lanes) // a nibble in each byte
	x = (x<<4 | x>>8) & 0x00ff00ff00ff00ff
	x = (x | x>>8) & 0x0000ffff0000ffff
	return uint32(x | x>>16)
}

// Checked fills a hash or an address, whose size is a multiple of 4, from twice as many digits in either case.
// It reports whether all were digits.
func Checked(into, hex []byte) bool {
	const highBits = lanes * 0x80
	// within sets the high bit of each byte that is in a range. A byte that has it already spoils the others.
	within := func(x, low, high uint64) uint64 { return (x + lanes*(0x80-low)) &^ (x + lanes*(0x7f-high)) }
	sound := uint64(highBits)
	for ; len(into) >= 4 && len(hex) >= 8; into, hex = into[4:], hex[8:] {
		x := binary.LittleEndian.Uint64(hex)
		sound &= (within(x, '0', '9') | within(x|lanes*0x20, 'a', 'f')) &^ x
		binary.LittleEndian.PutUint32(into, decodeEight(x))
	}
	return sound == highBits && len(into)+len(hex) == 0
}
