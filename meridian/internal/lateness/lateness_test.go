package lateness

import (
	"reflect"
	"testing"

	"github.com/meridian-network/belay/meridian/internal/history"
)

func TestAMeterWritesEachSecondWithSpansRoundedUp(t *testing.T) {
	dir := t.TempDir()
	w, err := history.Create(dir, "entry-0")
	if err != nil {
		t.Fatal(err)
	}
	const start, next = 1000 * history.Second, 1001 * history.Second
	meter := NewMeter(w, "entry-0", history.DutyChecks)
	for _, late := range []history.Time{-5, 0, 1, 12_345} {
		meter.Observe(start, start+late)
	}
	meter.Observe(next, next+history.Second)
	meter.Flush()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	files, err := history.Find(history.Facts, dir)
	if err != nil {
		t.Fatal(err)
	}
	var got []history.Lateness
	for record, err := range files[0].Records() {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, *record.(*history.Lateness))
	}
	type counts = map[history.Time]int64
	want := []history.Lateness{
		{From: start, To: start + 12_345, Node: "entry-0", Duty: history.DutyChecks, Counts: counts{0: 2, 100: 1, 13_000: 1}},
		{From: next, To: next + history.Second, Node: "entry-0", Duty: history.DutyChecks, Counts: counts{history.Second: 1}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
