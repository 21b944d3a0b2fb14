package safety

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
)

// Where notices may have been lost, as in a restore, the numbers leap. The notices from before a leap stay readable.

// FormerNotices returns the notices after a cursor from before a leap, as far as they have no gap.
// What came after the last of them was lost, or may have been. The caller must not change them.
func (s *State) FormerNotices(after uint64) []api.Notice {
	former, end := s.AllFormerNotices(after), 0
	for end < len(former) && uint64(former[end].Number) == after+1+uint64(end) {
		end++
	}
	return former[:end]
}

// AllFormerNotices is [State.FormerNotices], but passes over the gaps.
func (s *State) AllFormerNotices(after uint64) []api.Notice {
	former := s.notices.former
	byNumber := func(n api.Notice, number uint64) int { return cmp.Compare(uint64(n.Number), number) }
	first, found := slices.BinarySearchFunc(former, after, byNumber)
	if found {
		first++
	}
	return former[first:]
}

// FormerRanges says which notices [State.FormerNotices] can give, oldest first.
func (s *State) FormerRanges() (ranges []api.NoticeRange) {
	for k := range s.notices.former {
		number := s.notices.former[k].Number
		if n := len(ranges); n > 0 && ranges[n-1].Last+1 == number {
			ranges[n-1].Last = number
		} else {
			ranges = append(ranges, api.NoticeRange{First: number, Last: number})
		}
	}
	return ranges
}

// markBeforeRestore marks the notices from before the last restore. No other state may share l.former yet.
func (l *noticeLog) markBeforeRestore() {
	for k := range l.former {
		l.former[k].BeforeRestore = uint64(l.former[k].Number) <= l.base
	}
}
