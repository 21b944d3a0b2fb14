package hashing

import "github.com/cloudflare/circl/simd/keccakf1600"

// leaveVectorMode clears the upper halves of the vector registers, which the
// permutation leaves in use. Until then SHA-256 runs several times slower on Intel processors.
func leaveVectorMode() {
	if keccakf1600.IsEnabledX4() {
		vzeroupper()
	}
}

func vzeroupper()
