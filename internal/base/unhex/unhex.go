// Package unhex decodes the hex in which nodes send receipts. See journal/compact-receipts.md for its speed.
package unhex

import "encoding/binary"

// InPlace decodes hex into its own first half. It does not check the digits: the receipt root checks the result.
func InPlace(hex []byte) []byte { return portable(hex, vector(hex)) }

// portable goes on after n bytes of the result, eight digits at a time.
func portable(hex []byte, n int) []byte {
	const lanes = 0x0101010101010101
	for ; 2*n+8 <= len(hex); n += 4 {
		x := binary.LittleEndian.Uint64(hex[2*n:])
		x = x&(lanes*0x0f) + 9*(x>>6&lanes) // a nibble in each byte
		x = (x<<4 | x>>8) & 0x00ff00ff00ff00ff
		x = (x | x>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(hex[n:], uint32(x|x>>16))
	}
	nibble := func(digit byte) byte { return digit&0x0f + 9*(digit>>6&1) }
	for ; 2*n+2 <= len(hex); n++ {
		hex[n] = nibble(hex[2*n])<<4 | nibble(hex[2*n+1])
	}
	return hex[:n]
}
