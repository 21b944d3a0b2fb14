package recovery

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/safety"
)

// Tails that have no whole log cannot be applied, and their records may have been refused.
// So each also has a summary, which names the last halt, act and notice that its writer had.

// lastFact is zero if there is none that could be lost.
type lastFact struct {
	Number uint64
	Digest [8]byte
}

func (f fact) digest() [8]byte {
	sum := sha256.Sum256([]byte(f.text))
	return [8]byte(sum[:])
}

func summaryOf(state *safety.State) []byte {
	lasts := make([]lastFact, len(kindsOfFact))
	for k, factsOf := range kindsOfFact {
		if facts, _ := factsOf(state, 1); len(facts) > 0 && facts[0].text != "" {
			lasts[k] = lastFact{facts[0].number, facts[0].digest()}
		}
	}
	summary, _ := rlp.EncodeToBytes(lasts) // That type always encodes.
	return summary
}

// reflects reports whether a state has all that a summary names. An earlier release wrote none, which names nothing.
func reflects(state *safety.State, summary []byte) bool {
	var lasts []lastFact
	if rlp.DecodeBytes(summary, &lasts) != nil || len(lasts) < len(kindsOfFact) {
		return true
	}
	for k, factsOf := range kindsOfFact {
		ours, full := factsOf(state, math.MaxInt)
		last := lasts[k]
		isDue := last.Number != 0 && (!full || last.Number >= ours[0].number)
		if isDue && !slices.ContainsFunc(ours, func(f fact) bool { return f.digest() == last.Digest }) {
			return false
		}
	}
	return true
}
