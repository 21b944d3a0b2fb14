package hashing

import (
	"math"
	"math/big"

	"github.com/klauspost/cpuid/v2"
)

var hasSHA = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// shaTables is laid out for sumKeyed.
type shaTables struct {
	rounds [64]uint32
	// start has the first state as the instructions take it: f, e, b, a, and then h, g, d, c.
	start [8]uint32
	// padding is the rest of a [Keyed] input's block.
	padding [4]uint32
	// swap reverses the bytes of each word, and reverse those of a register.
	swap, reverse [16]byte
}

// The constants of FIPS 180-4 are the fractions of the square and cube roots of the first primes.
var sha = func() (t shaTables) {
	fraction := func(root float64) uint32 { return uint32(uint64(root * (1 << 32))) }
	var primes []float64
	for n := int64(2); len(primes) < len(t.rounds); n++ {
		if big.NewInt(n).ProbablyPrime(0) {
			t.rounds[len(primes)] = fraction(math.Cbrt(float64(n)))
			primes = append(primes, float64(n))
		}
	}
	for i, word := range []int{5, 4, 1, 0, 7, 6, 3, 2} {
		t.start[i] = fraction(math.Sqrt(primes[word]))
	}
	t.padding = [4]uint32{1 << 31, 0, 0, 8 * uint32(len(Keyed{}))}
	for i := range byte(16) {
		t.swap[i], t.reverse[i] = i^3, i^15
	}
	return t
}()

func sumKeyedInHardware(inputs []Keyed) (done bool) {
	if hasSHA {
		sumKeyed(&inputs[0], len(inputs), &sha)
	}
	return hasSHA
}

// sumKeyed uses the same instructions as crypto/sha256. But nothing comes between two inputs, so the processor
// overlaps them. See journal/compact-receipts.md.
//
//go:noescape
func sumKeyed(inputs *Keyed, count int, tables *shaTables)
