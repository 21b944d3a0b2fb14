package protocol

import (
	"cmp"
	"slices"
)

// maxCounts bounds a list of counts.
const maxCounts = 64

// Count says that the machine which follows the log has once counted from one number up to another. The engine only
// brings every voter's counts to [Config.Opening], so that the machine can see whether the log has lost what it counted.
type Count struct{ From, Latest uint64 }

// MergeCounts keeps the furthest count from each number. If there are too many, it drops those from the lowest.
func MergeCounts(lists ...[]Count) []Count {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Count) int { return cmp.Or(cmp.Compare(b.From, a.From), cmp.Compare(b.Latest, a.Latest)) })
	all = slices.CompactFunc(all, func(a, b Count) bool { return a.From == b.From })
	return all[:min(len(all), maxCounts)]
}

// Counted takes all the counts that this validator knows of.
func (e *Engine) Counted(counts []Count) { e.counts, e.news = counts, true }

// opening returns the record with which a bootstrap begins. A founding has one too, as the machines may have gone back to before an earlier one.
func (e *Engine) opening(c claim) []byte {
	if e.cfg.Opening == nil {
		return nil
	}
	return e.cfg.Opening(c.counts)
}
