package verdict

import "testing"

// The node is cut off from its peers, so settlement may have a takeover that it hides. It restarts behind.
func TestAfterARestartANodeThatRisesThroughAgreedBlocksIsStillFrozen(t *testing.T) {
	for name, restart := range map[string]func(*stepScene){
		"the machine reboots": func(s *stepScene) {
			s.settlement.Readings[0] = new(Reading)
			s.look()
		},
		"the node rises while the validator is down": func(s *stepScene) {
			s.look()
			s.restartWithNote(MaxLag, func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStepScene(t, 0, slowBlockTime)
			isRead := func() bool {
				s.look()
				return s.settlement.IsRecorded(Window{Since: s.now.Add(-SupportAllowance), Now: s.now, ForAnswer: true})
			}
			s.post()
			low := s.settlementHead
			s.post()
			frozenAt := s.settlementHead
			s.givesNothing(frozenAfterBlocks*slowBlockTime+MaxLag, "while the node freezes")
			s.settlementHead = low
			restart(s)
			s.settlementHead = frozenAt
			if isRead() {
				t.Error("settlement counts as read, though its node has shown nothing new")
			}
			s.post()
			if !isRead() {
				t.Error("settlement does not count as read, though its node has a new block")
			}
		})
	}
}
