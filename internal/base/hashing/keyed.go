package hashing

import "crypto/sha256"

// Keyed is a key of 16 bytes, and then a hash.
type Keyed [48]byte

// SumKeyed replaces each input's key by the first half of the input's SHA-256.
func SumKeyed(inputs []Keyed) {
	if len(inputs) > 0 && !sumKeyedInHardware(inputs) {
		sumKeyedPortably(inputs)
	}
}

func sumKeyedPortably(inputs []Keyed) {
	for i := range inputs {
		sum := sha256.Sum256(inputs[i][:])
		copy(inputs[i][:], sum[:sha256.Size/2])
	}
}
