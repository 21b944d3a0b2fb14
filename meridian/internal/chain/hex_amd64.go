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
	if whole := len(data) / step * step; whole > 0 && cpu.X86.HasAVX2 {
		start := len(out)
		out = slices.Grow(out, 2*len(data))[:start+2*whole]
		hexSteps(&out[start], &data[0], whole/step, &hexDigits)
		data = data[whole:]
	}
	return hex.AppendEncode(out, data)
}

// hexSteps turns 16 bytes into 32 digits, at least once. It needs AVX2.
//
//go:noescape
func hexSteps(out, data *byte, steps int, digits *[16]byte)
