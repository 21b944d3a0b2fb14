package filter

import (
	"fmt"
	"math"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// admissions sum up the messages that the pool may hold. They have the highest source block for each kind of answer.
type admissions map[admission]uint64

// admission is a source, with the level and the latest notice that a valid answer named.
type admission struct {
	source message.ChainID
	level  api.Level
	notice uint64
}

func (a admissions) add(key admission, block uint64) { a[key] = max(a[key], block) }

// notices returns the lowest and the highest notice that the answers named.
func (a admissions) notices() (oldest, newest uint64) {
	oldest = math.MaxUint64
	for key := range a {
		oldest, newest = min(oldest, key.notice), max(newest, key.notice)
	}
	return oldest, newest
}

// undoneBy reports whether a notice takes back an earlier answer.
func (a admissions) undoneBy(notice api.Notice) bool {
	for key, block := range a {
		undoes := func(fall api.Fall) bool {
			replaced := fall.FirstReplaced != nil && block >= fall.FirstReplaced.Number
			head := fall.New.At(key.level)
			lowered := head != nil && block > head.Number
			return fall.ChainID == key.source && (replaced || lowered)
		}
		if uint64(notice.Number) > key.notice && slices.ContainsFunc(notice.Chains, undoes) {
			return true
		}
	}
	return false
}

// barredBy says which halt or route's level now keeps an admitted message from a chain. It is empty if none does.
func (a admissions) barredBy(gate api.Gate, chain message.ChainID) string {
	for key := range a {
		for _, halt := range gate.Halts {
			if halt.Covers(key.source, chain) {
				return fmt.Sprintf("halt %d covers messages from chain %v", halt.Number, key.source)
			}
		}
		for _, route := range gate.Routes {
			if route.Matches(key.source, chain) && route.MinLevel > key.level {
				return fmt.Sprintf("messages from chain %v must now be %v", key.source, route.MinLevel)
			}
		}
	}
	return ""
}
