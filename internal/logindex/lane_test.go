package logindex

import (
	"slices"
	"testing"
)

func TestALateRequestDoesNotWaitForABurstAndNoneStarves(t *testing.T) {
	const late = 100
	served, proceed := make(chan int), make(chan struct{})
	l := &lane[int]{
		filler: startNode(t, t.TempDir(), Options{}, &fakeChain{}).Filler, parallel: 1, limit: 10, pace: newPace(unpaced),
		serve: func(id int) (cost, error) { served <- id; <-proceed; return 0, nil },
	}
	l.request(0)
	order := []int{<-served}
	for _, id := range []int{1, 2, 3, 4, 2, late} {
		l.request(id)
	}
	close(proceed)
	for range 5 {
		order = append(order, <-served)
	}
	if want := []int{0, late, 1, 4, 2, 3}; !slices.Equal(order, want) {
		t.Errorf("served %v, want %v", order, want)
	}
}
