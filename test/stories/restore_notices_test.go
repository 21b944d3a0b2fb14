package stories

import (
	"errors"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestRestoreKeepsItsBackupsNoticesAsHistory(t *testing.T) {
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

func TestRestore_FollowRebuildsMissesNothingAfterARestore(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	var told atomic.Pointer[api.Rebuild]
	sequencer := v.withKey("")
	go func() { _ = sequencer.FollowRebuilds(t.Context(), n.B.ID, func(r api.Rebuild) { told.Store(&r) }) }()
	cascade := func() (cursor uint64) {
		source, consumer := n.pair()
		v.shows("cross-unsafe", consumer)
		replace(source)
		waitFor(t, "B to be told", func() bool { r := told.Load(); return r != nil && r.FirstReplaced == consumer.Block })
		v.shows("cross-unsafe", replace(consumer))
		return uint64(v.status().Notice)
	}
	cascade()
	cursor := cascade()

	for range 2 { // The second time, the lost notices are those that followed the first restore.
		restore()
		v.confirm()
		next := cascade()
		for _, lost := range []uint64{cursor, next + 1} {
			notices, err := v.client.Notices(t.Context(), lost)
			if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != api.CodeCursorTooOld {
				t.Fatalf("the latest notice is %d, and the cursor %d gives %v and %v", next, lost, notices, err)
			}
		}
		cursor = next
	}
}

// B1 was posted after the backup, and fell. The restore voids it, and that gives a notice like any other.
func TestRestore_TheNoticeOfABlockThatARestoreVoidsHasATimeAndNamesTheBlock(t *testing.T) {
	n, v := alone(t)
	restore := v.backUp()
	a1, b1 := n.pair()
	n.S.Add(post(b1))
	v.shows("cross-unsafe", b1)
	replace(a1)
	v.shows("invalid", b1)
	rebuilt := replace(b1)
	n.S.Finalize(n.S.Add(post(rebuilt)))
	v.shows("finalized", rebuilt)

	restore(b1)
	var notices []api.Notice
	waitFor(t, "the void's notice", func() bool {
		notices, _ = v.client.Notices(t.Context(), uint64(v.status().OldestNotice)-1)
		return len(notices) > 0
	})
	if notices[0].Time.IsZero() {
		t.Errorf("the notice has no time: %+v", notices[0])
	}
	if notices[0].Fault.Block != b1.Block {
		t.Errorf("the notice blames %v, and not %v", notices[0].Fault.Block, b1.Block)
	}
}
