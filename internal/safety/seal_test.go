package safety

import "testing"

func TestNothingIsShownFromANoticeOnUntilItIsSealed(t *testing.T) {
	const a, b = 0, 1
	s := newTwoChains(t)
	s.apply(s.next(a, 3))
	var unsealed Unsealed
	visible := s.state
	shows := func(record Record, changes int, notice uint64) {
		t.Helper()
		after, shown, err := unsealed.Apply(s.state, record)
		for _, change := range shown {
			if change.Before != visible {
				t.Fatalf("%T shows a change that does not follow the last", record)
			}
			visible = change.After
		}
		if err != nil || len(shown) != changes || visible.LatestNotice() != notice {
			t.Fatalf("%T shows %d changes, up to notice %d (%v)", record, len(shown), visible.LatestNotice(), err)
		}
		s.state = after
	}
	fall := func(number uint64) *Fall { return &Fall{Chain: a, First: s.block(a, number), Newest: s.state.Newest()} }

	shows(s.next(b, 1), 1, 0)
	shows(fall(3), 0, 0)
	shows(s.next(b, 1), 0, 0)
	shows(fall(2), 0, 0)
	shows(fall(1), 0, 0)
	shows(&Halt{Key: "an incident"}, 0, 0)
	due := unsealed.Due()
	shows(&Seal{Notice: due[1].Notice}, 0, 0)
	shows(&due[1], 3, 2) // It stands for the first too.
	shows(&due[0], 0, 2)
	shows(NewRestarted(1, nil), 2, 2)
	if !visible.Chain(a).IsLive(s.block(a, 1)) || len(visible.HaltsInForce()) != 1 || len(unsealed.Due()) > 0 {
		t.Error("a restart must drop the unsealed rollback, and keep the halt that followed it")
	}
}
