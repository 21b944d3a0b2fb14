package fill

import (
	"slices"
	"testing"
)

func TestAValidatorThatWakesLooksAgainForItsPeers(t *testing.T) {
	views := [][]string{{"peer"}, nil, nil, {"peer"}}
	f := &Filler{ctx: t.Context(), peers: func() (view []string) {
		if len(views) > 0 {
			view, views = views[0], views[1:]
		}
		return view
	}}
	for _, want := range [][]string{{"peer"}, {"peer"}, nil} {
		if got := f.peersToAsk(); !slices.Equal(got, want) {
			t.Errorf("it would ask %v, and not %v", got, want)
		}
	}
	if views = [][]string{nil, {"peer"}}; f.peersToAsk() != nil {
		t.Error("it keeps waiting for peers that are gone")
	}
}
