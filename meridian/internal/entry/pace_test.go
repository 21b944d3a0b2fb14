package entry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/meridian/internal/history"
)

var epoch = time.Unix(1_800_000_000, 0)

func TestBurstsMultiplyTheRateWhileTheyLast(t *testing.T) {
	var b bursts
	s := newSchedule(epoch, 1000, &b, rand.New(rand.NewPCG(1, 2)))
	end := history.At(epoch.Add(3 * time.Second))
	b.add(burst{Factor: 2, Until: end}, epoch.Add(time.Second))
	b.add(burst{Factor: 2, Until: end}, epoch.Add(2*time.Second)) // a repeat
	b.add(burst{Factor: 5, Until: end}, epoch.Add(2*time.Second))
	perSecond := make([]int, 4)
	for due := s.next(); due.Before(epoch.Add(4 * time.Second)); due = s.next() {
		perSecond[due.Sub(epoch)/time.Second]++
	}
	if want := []int{1000, 2000, 10000, 1000}; !slices.Equal(perSecond, want) {
		t.Errorf("due in each second: %v, want %v", perSecond, want)
	}
}
