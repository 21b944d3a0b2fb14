package chain

import (
	"encoding/hex"
	"slices"

	"golang.org/x/sys/cpu"
)

var hexDigits = [16]byte([]byte("0123456789abcdef"))

// appendHex is [hex.AppendEncode], which would be two thirds of the cost of serving receipts.
// See journal/quick-simulator.md.
func appendHex(out, data []byte) []byte {
	const step = 16
	if len(data) < step || !cpu.X86.HasAVX2 {
		return hex.AppendEncode(out, data)
	}
	start := len(out)
	out = slices.Grow(out, 2*len(data))[:start+2*len(data)]
	hexSteps(&out[start], &data[0], len(data)/step, &hexDigits)
	hexSteps(&out[len(out)-2*step], &data[len(data)-step], 1, &hexDigits) // for any bytes left over
	return out
}

// hexSteps turns 16 bytes into 32 digits, at least once. It needs AVX2.
//
//go:noescape
func hexSteps(out, data *byte, steps int, digits *[16]byte)
