package diagnosis_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
)

func TestTooFewOpenFilesAreOneTroubleThatNamesTheLimit(t *testing.T) {
	others := []api.Trouble{{Kind: api.TroubleIndexFailing}, {Kind: api.TroublePanicked}}
	both := []api.TroubleKind{api.TroubleIndexFailing, api.TroublePanicked}
	for name, c := range map[string]struct {
		limit  uint64
		ranOut time.Time
		want   []api.TroubleKind
		says   string
	}{
		"enough":  {limit: 4016, want: both},
		"too few": {limit: 4015, want: append(slices.Clone(both), api.TroubleOpenFiles), says: "limit is 4015, and its chains and nodes need about 4016"},
		"ran out": {
			limit: 5000, ranOut: start.Add(-10 * time.Minute),
			want: []api.TroubleKind{api.TroublePanicked, api.TroubleOpenFiles}, says: "at least 10000",
		},
		"ran out long ago": {limit: 5000, ranOut: start.Add(-time.Hour), want: both},
	} {
		all := diagnosis.OpenFiles{Limit: c.limit, Chains: 48, Nodes: 147, RanOut: c.ranOut}.Troubles(start, others)
		isOfKind := func(t api.Trouble, kind api.TroubleKind) bool { return t.Kind == kind }
		if last := all[len(all)-1]; !slices.EqualFunc(all, c.want, isOfKind) || !strings.Contains(last.Text+last.Advice, c.says) {
			t.Errorf("%s: the troubles are %+v", name, all)
		}
	}
}
