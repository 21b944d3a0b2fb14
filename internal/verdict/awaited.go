package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// LeftFor returns the first live block that Agree nodes have shown a rival of for some time, with no notice yet, or
// zero. The gate is then waiting for a sign that they, or settlement's, have not frozen. It is only for an operator.
func (n *Nodes) LeftFor(span time.Duration, agreed Agreed, now time.Time) api.Block {
	first := n.lowest(Lately(now), func(r *Reading) (uint64, bool) {
		rival := r.rival(agreed)
		lasted := r.astray.value && r.Asked.Sub(r.astray.at) > span
		untold := rival != api.Block{} && !agreed.SentBackFrom(rival) && !r.onlyCastsDoubt(agreed)
		return max(rival.Number, agreed.Final), lasted && untold
	})
	if first > agreed.Live {
		return api.Block{}
	}
	return agreed.At(first)
}
