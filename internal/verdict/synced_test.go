package verdict

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// A node syncs to its idle chain's head, and calls that safe and finalized, with no record of a batch.
func TestASyncPostsNothingHoweverLongItIsUnwatched(t *testing.T) {
	for name, unwatched := range map[string]func(s *derivedScene){
		"it is watched":     func(*derivedScene) {},
		"its node was down": func(s *derivedScene) { s.now = s.now.Add(time.Hour) },
		"the validator starts days later": func(s *derivedScene) {
			s.now = s.now.Add(48 * time.Hour)
			s.restart()
			s.nodes.Safe.Readings[0] = SafeReading{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDerivedScene(t)
			unwatched(s)
			s.post()
			s.derives(s.blocks[3], s.settlementHead)
			s.safe.Finalized = s.blocks[3].Block()
			records := s.records
			s.records = nil
			s.finalizeSettlement()
			s.settlesAt(api.CrossSafe, 0, "with no batch")
			s.records = records
			s.finalizeSettlement()
			s.settlesAt(api.CrossSafe, 3, "once the node has derived the blocks")
		})
	}
}
