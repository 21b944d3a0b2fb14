package provision

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyASteadyChainGetsABlockTime(t *testing.T) {
	for name, c := range map[string]struct {
		gaps        []uint64
		idleSeconds int64
		want        time.Duration
	}{
		"a rollup":                        {slices.Repeat([]uint64{2}, 100), 1, 2 * time.Second},
		"Ethereum, with two slots missed": {[]uint64{12, 12, 36, 12, 12, 24, 12}, 11, 12 * time.Second},
		"four blocks a second":            {slices.Repeat([]uint64{0, 0, 0, 1}, 25), 0, time.Second},
		"a clock that is ahead":           {[]uint64{2, 2, 2}, -5, 2 * time.Second},
		"one outage":                      {slices.Concat(slices.Repeat([]uint64{2}, 50), []uint64{600, 2, 2}), 0, 2 * time.Second},
		"bursts on demand":                {slices.Repeat([]uint64{1, 1, 1, 1, 30}, 20), 0, 0},
		"two bursts":                      {slices.Concat(make([]uint64, 50), []uint64{600}, make([]uint64, 50)), 0, 0},
		"blocks only on demand":           {[]uint64{1, 1, 1, 40, 1, 1}, 0, 0},
		"one burst":                       {slices.Repeat([]uint64{0}, 100), 0, 0},
		"steady once, and idle now":       {slices.Repeat([]uint64{2}, 100), 60, 0},
		"too young to tell":               {[]uint64{2, 2}, 0, 0},
	} {
		stamps := []uint64{1000}
		for i, gap := range c.gaps {
			stamps = append(stamps, stamps[i]+gap)
		}
		if got := steadyPace(stamps, time.Unix(int64(stamps[len(c.gaps)])+c.idleSeconds, 0)); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
