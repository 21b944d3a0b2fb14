package sched

// horizons has a setter for each bound on what the product keeps, or reads at once.
var horizons []func(small bool)

// BlocksReadAtOnce is the bound on the headers of one record. It is one of the horizons.
var BlocksReadAtOnce *uint64

// Horizon gives a bound its usual value, and names a small one that a run of a minute can cross.
func Horizon[T any](bound *T, usual, small T) {
	*bound = usual
	horizons = append(horizons, func(shrink bool) {
		if *bound = usual; shrink {
			*bound = small
		}
	})
}

// ShrinkHorizons gives every bound its small value, or else its usual one.
func ShrinkHorizons(small bool) {
	for _, set := range horizons {
		set(small)
	}
}
