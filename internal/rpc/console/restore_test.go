package console_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

func (s *script) FormerNotices(after hexutil.Uint64) []api.Notice { return s.Notices(after) }

func TestThePageMarksTheNoticesFromBeforeARestore(t *testing.T) {
	s, server := serve(t, 3)
	s.cascade(func(int) int { return 0 })
	p := open(t, server.URL)
	p.until(`text("#notices").includes("Rollback") && all("#cascades.news").length === 1`)

	s.change(func() {
		s.status.Notice, s.status.OldestNotice, s.status.FormerNotices = 1000, 1001, []api.NoticeRange{{First: 1, Last: 1}}
		s.notices[0].BeforeRestore = true
	})
	p.until(`text("#notices").includes("Rollback (before the restore)")`)
	p.until(`text("#cascade-title").includes("before the restore") && all("#cascades.old").length === 1`)
}
