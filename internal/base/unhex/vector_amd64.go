package unhex

import "golang.org/x/sys/cpu"

const stepDigits = 32

// vector decodes what whole steps can, and returns how many bytes that gave.
func vector(hex []byte) int {
	steps := len(hex) / stepDigits
	if !cpu.X86.HasAVX2 || steps == 0 {
		return 0
	}
	decodeSteps(&hex[0], steps)
	return steps * stepDigits / 2
}

//go:noescape
func decodeSteps(hex *byte, steps int)
