package sched

import "strconv"

// These are the twins of names in math/rand/v2 and crypto/rand.

func N[T ~int | ~int64 | ~uint64](n T) T { return T(random.Uint64N(uint64(n))) }

func IntN(n int) int { return random.IntN(n) }

func Int64N(n int64) int64 { return random.Int64N(n) }

func Float64() float64 { return random.Float64() }

func Uint32() uint32 { return random.Uint32() }

func Uint64() uint64 { return random.Uint64() }

func Perm(n int) []int { return random.Perm(n) }

func Text() string { return strconv.FormatUint(random.Uint64(), 36) }

func Read(into []byte) (int, error) {
	for k := range into {
		into[k] = byte(random.Uint32())
	}
	return len(into), nil
}
