package traffic

import (
	"math"
	"math/bits"
	"slices"
)

// Shares returns the exact Zipf shares of n ranks, which add up to 1.
func Shares(n int, skew float64) []float64 {
	shares, sum := make([]float64, n), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -skew)
		sum += shares[i]
	}
	for i := range shares {
		shares[i] /= sum
	}
	return shares
}

// Zipf draws among very many ranks without a table, by inverting the continuous power law.
// Unlike math/rand's, it takes any exponent from 0 up, and a draw is a pure function.
type Zipf struct {
	ranks int
	// power is 1 - skew, and area is the area under the density, unnormalized.
	power, area float64
}

// NewZipf returns a distribution over the ranks 0 to n-1, of which 0 is the likeliest.
func NewZipf(n int, skew float64) Zipf {
	z := Zipf{ranks: n, power: 1 - skew}
	if z.power == 0 {
		z.power = 1e-9 // The formula has this limit at 0, but no value.
	}
	z.area = math.Expm1(z.power * math.Log(float64(n+1)))
	return z
}

// Rank maps a uniform draw from [0, 1) to a rank.
func (z Zipf) Rank(draw float64) int {
	return max(0, min(z.ranks-1, int(z.quantile(draw))))
}

func (z Zipf) quantile(draw float64) float64 { return math.Expm1(math.Log1p(draw*z.area) / z.power) }

// zipfTable is a [Zipf] that is drawn from millions of times a second. It joins quantiles by straight lines.
type zipfTable struct {
	ranks     int
	quantiles [zipfSteps + 1]float64
}

const zipfSteps = 1024

func newZipfTable(n int, skew float64) *zipfTable {
	z, table := NewZipf(n, skew), &zipfTable{ranks: n}
	for i := range table.quantiles {
		table.quantiles[i] = z.quantile(float64(i) / zipfSteps)
	}
	return table
}

func (t *zipfTable) rank(draw float64) uint32 {
	step := int(draw * zipfSteps)
	low, high := t.quantiles[step], t.quantiles[step+1]
	// The conversion rounds the product, so that machines with and without fused arithmetic draw the same user.
	return uint32(min(t.ranks-1, int(low+float64((high-low)*(draw*zipfSteps-float64(step))))))
}

// Weighted draws among a few choices, each in proportion to its weight.
type Weighted struct {
	sums []float64
	// first has the choice at which each equal part of [0, 1) begins, so that a draw seldom searches further.
	first []uint32
}

// NewWeighted takes at least one weight, not all zero. They need not add up to 1.
func NewWeighted(weights ...float64) Weighted {
	// With a power of two, no rounding moves a draw into another part.
	w := Weighted{slices.Clone(weights), make([]uint32, max(64, 8<<bits.Len(uint(len(weights)))))}
	for i := 1; i < len(w.sums); i++ {
		w.sums[i] += w.sums[i-1]
	}
	for part, choice := 0, 0; part < len(w.first); part++ {
		choice = w.search(choice, float64(part)/float64(len(w.first)))
		w.first[part] = uint32(choice)
	}
	return w
}

// Pick maps a uniform draw from [0, 1) to the index of a weight.
func (w Weighted) Pick(draw float64) int {
	return w.search(int(w.first[int(draw*float64(len(w.first)))]), draw)
}

func (w Weighted) search(choice int, draw float64) int {
	last := len(w.sums) - 1
	for choice < last && w.sums[choice] <= draw*w.sums[last] {
		choice++
	}
	return choice
}
