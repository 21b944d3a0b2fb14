package judge

import (
	"math"
	"slices"
	"sort"

	"github.com/meridian-network/belay/meridian/internal/history"
)

type moment = history.Time

// never is later than any moment, with room to add to it.
const never moment = math.MaxInt64 / 2

// A window is a closed span of time.
type window struct{ from, to moment }

func (w window) overlaps(o window) bool { return w.from <= o.to && o.from <= w.to }

func (w window) holds(at moment) bool { return w.from <= at && at <= w.to }

type windows []window

func (ws windows) overlap(w window) bool { return slices.ContainsFunc(ws, w.overlaps) }

// steps is a value over time, in order. It has no value before the first step.
type steps[T comparable] []step[T]

type step[T comparable] struct {
	at    moment
	value T
}

func (s *steps[T]) set(at moment, value T) {
	if n := len(*s); n == 0 || (*s)[n-1].value != value {
		*s = append(*s, step[T]{at, value})
	}
}

// during returns the steps in force at some moment of w. At the very moment of a
// change, both the old value and the new one are.
func (s steps[T]) during(w window) steps[T] {
	first := max(sort.Search(len(s), func(i int) bool { return s[i].at >= w.from })-1, 0)
	last := first
	for last < len(s) && s[last].at <= w.to {
		last++
	}
	return s[first:last]
}

// before returns the last step that began before at, or the zero step.
func (s steps[T]) before(at moment) step[T] {
	if i := sort.Search(len(s), func(i int) bool { return s[i].at >= at }); i > 0 {
		return s[i-1]
	}
	return step[T]{}
}

// always reports whether every value in force during w passes the test.
func (s steps[T]) always(w window, test func(T) bool) bool {
	for _, step := range s.during(w) {
		if !test(step.value) {
			return false
		}
	}
	return true
}

// lasting returns for how long within w the value passed the test.
func (s steps[T]) lasting(w window, test func(T) bool) (total moment) {
	if w.to <= w.from {
		return 0
	}
	until := w.to
	within := s.during(w)
	for i := len(within) - 1; i >= 0; i-- {
		from := max(within[i].at, w.from)
		if test(within[i].value) {
			total += until - from
		}
		until = from
	}
	return total
}

func milliseconds(span moment) float64 { return float64(span) / float64(history.Millisecond) }

func seconds(span moment) float64 { return float64(span) / float64(history.Second) }

// nth returns when the nth of some things had happened, or never.
func nth(times []moment, n int) moment {
	if len(times) < n {
		return never
	}
	slices.Sort(times)
	return times[n-1]
}

func count[T any](all []T, test func(T) bool) (n int) {
	for _, one := range all {
		if test(one) {
			n++
		}
	}
	return n
}

// upTo counts the steps that began by that moment.
func (s steps[T]) upTo(at moment) int {
	return sort.Search(len(s), func(i int) bool { return s[i].at > at })
}

// first returns the first moment of w at which the value passed the test, or never.
func (s steps[T]) first(w window, test func(T) bool) moment {
	for i := max(s.upTo(w.from)-1, 0); i < len(s) && s[i].at <= w.to; i++ {
		if test(s[i].value) {
			return max(s[i].at, w.from)
		}
	}
	return never
}
