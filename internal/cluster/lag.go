package cluster

const (
	// A validator lags if it has not applied what a peer had this many beats ago.
	lagBeats = 8
	// It then leaves the work to others until it has kept up for this many.
	restBeats = 40
)

// lag tells whether a validator is behind the others, as one with a slow disk is. It
// would see its share of the blocks late, and each would wait for the next in rank.
type lag struct {
	beats   int
	highest [lagBeats]uint64
	rest    int
}

// observe takes this validator's index and its peers' highest, once a beat.
func (l *lag) observe(own, peers uint64) (resting bool) {
	then := &l.highest[l.beats%lagBeats]
	if l.rest = max(0, l.rest-1); own < *then {
		l.rest = restBeats
	}
	*then = peers
	l.beats++
	return l.rest > 0
}
