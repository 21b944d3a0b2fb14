package safety_test

import (
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

func TestADigestFromTheIndexIsTakenOnlyOfABlockThatMayHaveBeenFinal(t *testing.T) {
	for what, c := range map[string]struct {
		steps []string
		taken bool
	}{
		"its batch is final":     {[]string{"restore", "confirm", "post-final A1", "abandon A"}, true},
		"its batch is not final": {[]string{"restore", "confirm", "post A1", "abandon A"}, false},
		"there was no restore":   {[]string{"post-final A1", "abandon A"}, false},
	} {
		s := newScript(t, 2)
		s.run(c.steps...)
		chain := s.state.Chain(0)
		digest := &safety.Digest{Block: chain.At(1).Block, Parent: chain.At(0).Hash, Time: chain.At(0).Time + 1, WasFinal: true}
		after, err := s.state.Apply(&safety.Dated{Record: digest})
		if isFinal := after.Chain(0).Height(api.Finalized) == 1; isFinal != c.taken || (err == nil) != c.taken {
			t.Errorf("if %s, it gives %v: %q", what, err, describeChains(after))
		}
	}
}
