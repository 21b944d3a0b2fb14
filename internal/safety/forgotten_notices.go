package safety

import (
	"slices"

	"github.com/meridian-network/belay/api"
)

// AllNotices returns every notice that is kept, oldest first. full says that older ones may have made room.
func (s *State) AllNotices() (all []api.Notice, full bool) {
	all = slices.Concat(s.notices.former, s.notices.kept)
	falls := 0
	for k := range all {
		falls += len(all[k].Chains)
	}
	return all, len(all) >= noticesKept || falls >= fallsKept
}
