package hashing

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestKeyedSumsAgreeWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for count := range 40 {
		got := make([]Keyed, count)
		for i := range got {
			_, _ = random.Read(got[i][:])
		}
		want := slices.Clone(got)
		SumKeyed(got)
		sumKeyedPortably(want)
		if !slices.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	}
}

func BenchmarkKeyed(b *testing.B) {
	for name, sum := range map[string]func([]Keyed){"best": SumKeyed, "portable": sumKeyedPortably} {
		b.Run(name, func(b *testing.B) {
			inputs := make([]Keyed, 32)
			for b.Loop() {
				sum(inputs)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(inputs)), "ns/hash")
		})
	}
}
