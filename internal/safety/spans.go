package safety

import "slices"

// Span is the blocks of a chain from one number to another.
type Span struct{ From, To uint64 }

// Spans are in rising order, and do not overlap. No method changes them.
type Spans []Span

// find returns the index of the first span that ends at or above a number, and whether it has that number.
func (s Spans) find(number uint64) (int, bool) {
	k, _ := slices.BinarySearchFunc(s, number, func(one Span, number uint64) int {
		if one.To < number {
			return -1
		}
		return 1
	})
	return k, k < len(s) && s[k].From <= number
}

// Has reports whether a span has a number.
func (s Spans) Has(number uint64) bool {
	_, found := s.find(number)
	return found
}

// Within returns the parts that are from one number to another, or nil.
func (s Spans) Within(from, to uint64) (parts Spans) {
	for k, _ := s.find(from); from <= to && k < len(s) && s[k].From <= to; k++ {
		parts = append(parts, Span{max(from, s[k].From), min(to, s[k].To)})
	}
	return parts
}

// Without returns the spans less one block.
func (s Spans) Without(number uint64) Spans {
	k, found := s.find(number)
	if !found {
		return s
	}
	var rest Spans
	if s[k].From < number {
		rest = append(rest, Span{s[k].From, number - 1})
	}
	if s[k].To > number {
		rest = append(rest, Span{number + 1, s[k].To})
	}
	return slices.Concat(s[:k], rest, s[k+1:])
}

// With returns the spans and one more.
func (s Spans) With(added Span) Spans {
	first, _ := s.find(max(added.From, 1) - 1)
	end := first
	for ; end < len(s) && max(s[end].From, 1)-1 <= added.To; end++ {
		added = Span{min(added.From, s[end].From), max(added.To, s[end].To)}
	}
	return slices.Concat(s[:first], Spans{added}, s[end:])
}

// Bounded joins the lowest spans, with the gaps between them, until there are at most so many.
func (s Spans) Bounded(most int) Spans {
	if excess := len(s) - most; excess > 0 {
		return slices.Concat(Spans{{s[0].From, s[excess].To}}, s[excess+1:])
	}
	return s
}
