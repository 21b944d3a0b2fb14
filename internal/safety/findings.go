package safety

import "errors"

func (f *Findings) apply(t *step) error {
	refusal := ErrNoNews
	try := func(finding Record) {
		if t.applyIfInForce(finding) == nil {
			refusal = nil
		}
	}
	for k := range f.Heads {
		try(&f.Heads[k])
	}
	for k := range f.Digests {
		try(&f.Digests[k])
	}
	for k := range f.Refutations {
		try(&f.Refutations[k])
	}
	return refusal
}

// Sift returns a record of those heads, digests and refutations that the core would take in turn, and why it would refuse each of the others.
// A head loses the blocks for which there is no room: see room.go.
func (s *State) Sift(findings []Record) (news *Findings, refusals []error) {
	t, news := s.begin(), new(Findings)
	for _, finding := range findings {
		whole, refusal := finding, errUnconfirmed
		if head, ok := finding.(*Head); ok {
			finding = t.withinRoom(head)
		}
		if !s.unconfirmed {
			refusal = t.applyIfInForce(finding)
		}
		if finding != whole && errors.Is(refusal, ErrNoNews) {
			refusal = s.errOutOfRoom()
		}
		if refusals = append(refusals, refusal); refusal != nil {
			continue
		}
		switch found := finding.(type) {
		case *Head:
			news.Heads = append(news.Heads, *found)
		case *Digest:
			news.Digests = append(news.Digests, *found)
		case *Refutation:
			news.Refutations = append(news.Refutations, *found)
		}
	}
	return news, refusals
}
