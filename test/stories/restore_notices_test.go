package stories

import (
	"reflect"
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestARestoreKeepsItsBackupsNoticesAsHistory(t *testing.T) {
	n, v := alone(t)
	var want []api.Notice
	for range 2 { // The second backup has notices from both sides of the first restore.
		first := v.cascadeOnB()
		last := v.cascadeOnB()
		saved, err := v.client.Notices(t.Context(), first-1)
		must(t, err)
		restore := v.backUp()
		lost := v.cascadeOnB()
		restore()
		v.confirm()
		for _, notice := range saved {
			if notice.BeforeRestore {
				t.Errorf("notice %d was marked too soon", notice.Number)
			}
			notice.BeforeRestore = true
			want = append(want, notice)
		}

		if got, err := v.client.FormerNotices(t.Context(), 0); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("the former notices are %+v (%v), and not %+v", got, err, want)
		}
		if page, err := v.client.Undone(t.Context(), first, nil); err != nil || len(page.Blocks) != 2 {
			t.Errorf("notice %d undid %+v (%v)", first, page, err)
		}
		// No sequencer is given one again.
		for _, cursor := range []uint64{0, first - 1, first, last, lost} {
			_, err := v.client.Notices(t.Context(), cursor)
			wantCode(t, err, api.CodeCursorTooOld)
		}
		err = v.client.FollowNotices(t.Context(), first-1, func(old api.Notice) { t.Errorf("notice %d is pushed", old.Number) })
		wantCode(t, err, api.CodeCursorTooOld)
		v.shows("cross-unsafe", n.B.Head())
		if gate, err := v.client.Gate(t.Context(), n.B.ID); err != nil || gate.Rebuild != nil {
			t.Errorf("the gate is %+v (%v)", gate, err)
		}
	}
}
