package recovery

import (
	"crypto/sha256"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// A log displaces another only if it holds all of it, or an operator has knowingly given the other up. [lacks] decides
// the first for a start, a restore, a confirmation and the store. It compares acts and notices, as the chains give all else again.

// maxLossLines bounds what is shown of a loss.
const maxLossLines = 20

// restoreKey matches the key of a restore's own halt, and not a caller's such as "restored-db".
var restoreKey = regexp.MustCompile(`^restored-\d+$`)

// loss describes each act and notice that one log has, and another lacks.
type loss []string

// fact is an act, a halt or a notice. Its text tells it from any other. Its number does not:
// a log that ends before a seal drops an act that made a notice, and gives its number to the next.
type fact struct {
	number     uint64
	kind, text string
}

// lacks returns what would be lost if one state took the place of another.
func lacks(state, other *safety.State) (lost loss) {
	for _, factsOf := range kindsOfFact {
		ours, full := factsOf(state, math.MaxInt)
		held := map[string]int{}
		for _, f := range ours {
			held[f.text]++
		}
		theirs, _ := factsOf(other, math.MaxInt)
		for _, f := range theirs {
			held[f.text]--
			if madeRoom := full && f.number < ours[0].number; held[f.text] < 0 && !madeRoom && f.text != "" {
				lost = append(lost, fmt.Sprintf("%s %d at %s", f.kind, f.number, f.text))
			}
		}
	}
	return lost
}

// These give the latest facts, oldest first, and say whether older ones may have made room.
// A restore's own act and halt have no text, as whatever displaces that restore has its own.

var kindsOfFact = []func(*safety.State, int) ([]fact, bool){haltsOf, actsOf, noticesOf}

func haltsOf(state *safety.State, limit int) (facts []fact, full bool) {
	for _, h := range lastOf(state.Halts(), limit) {
		f := fact{number: uint64(h.Number), kind: "halt"}
		if !restoreKey.MatchString(h.Key) {
			f.text = fmt.Sprintf("%s: %q", stamp(h.At), h.Reason)
		}
		facts = append(facts, f)
	}
	return facts, false
}

func actsOf(state *safety.State, limit int) (facts []fact, full bool) {
	for _, a := range slices.Backward(state.Acts(math.MaxUint64, limit)) {
		f := fact{number: uint64(a.Number), kind: "act"}
		if a.Method != restoreMethod && a.Method != recoverMethod {
			f.text = fmt.Sprintf("%s: %s %#q", stamp(a.At), a.Method, a.Detail)
		}
		facts = append(facts, f)
	}
	return facts, len(facts) == safety.KeptActs
}

func noticesOf(state *safety.State, limit int) (facts []fact, full bool) {
	var all []api.Notice
	all, full = state.AllNotices()
	for _, n := range lastOf(all, limit) {
		facts = append(facts, fact{uint64(n.Number), "notice", fmt.Sprintf("%s: %s, at block %v of chain %v",
			stamp(n.Time), n.Cause, n.Fault.Block, n.Fault.ChainID)})
	}
	return facts, full
}

func lastOf[T any](list []T, limit int) []T { return list[max(0, len(list)-limit):] }

func stamp(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

// lacksOf is [lacks] for a saved log.
func lacksOf(state *safety.State, other *raftlog.Copy) (loss, error) {
	theirs, err := replay(other.Contents())
	if err != nil {
		return nil, err
	}
	return lacks(state, theirs), nil
}

func (l loss) String() string {
	if more := len(l) - maxLossLines; more > 0 {
		return fmt.Sprintf("%v; and %d more", l[:maxLossLines], more)
	}
	return strings.Join(l, "; ")
}

// code is what an operator gives to accept just this loss.
func (l loss) code() string {
	sum := sha256.Sum256([]byte(strings.Join(l, "\n")))
	return fmt.Sprintf("%x", sum[:6])
}

// judge takes a log that cannot be applied for one that holds nothing, and is held by nothing.
var judge = logcopy.Judge{
	Holds: func(log, other *raftlog.Copy) bool {
		state, err := replay(log.Contents())
		if err != nil {
			return false
		}
		lost, err := lacksOf(state, other)
		return err == nil && len(lost) == 0
	},
	Reflects: func(log *raftlog.Copy, summary []byte) bool {
		state, err := replay(log.Contents())
		return err == nil && reflects(state, summary)
	},
	Confirmed: func(log *raftlog.Copy) bool {
		state, err := replay(log.Contents())
		return err == nil && state.Confirmation() == nil
	},
}
