package intake

import "time"

// Shortage is what a validator that is behind has too little of.
type Shortage uint32

// The shortages.
const (
	Nothing Shortage = iota
	// OfLink may also mean that its nodes together send no faster.
	OfLink
	OfCPU
)

const (
	// strainSpan is about how far back a strain looks.
	strainSpan = time.Second
	// A resource is short if it was in full use for this much of that time.
	shortShare = 0.6
)

// Strain is how much of the time a validator's link and hashers have lately been in full use. The zero Strain is ready.
type Strain struct {
	link, cpu float64
	at        time.Time
}

// Note takes how they are now, and returns which is short. Call it many times a second.
// Hashers that are busy hold the replies up, and so make the link look full too.
func (s *Strain) Note(now time.Time, link State, hashersBusy bool) Shortage {
	weight := min(now.Sub(s.at), 2*tick).Seconds() / strainSpan.Seconds()
	follow := func(share *float64, inFullUse bool) (short bool) {
		if *share -= *share * weight; inFullUse {
			*share += weight
		}
		return *share >= shortShare
	}
	s.at = now
	switch ofLink, ofCPU := follow(&s.link, link.Full), follow(&s.cpu, hashersBusy); {
	case ofCPU:
		return OfCPU
	case ofLink:
		return OfLink
	}
	return Nothing
}
