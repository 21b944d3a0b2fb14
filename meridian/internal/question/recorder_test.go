package question

import (
	"reflect"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/internal/history"
)

func TestARecorderWritesEveryAttemptOnceAndTheTimeOfTheCallback(t *testing.T) {
	dir := t.TempDir()
	w, err := history.Create(dir, "entry-0")
	if err != nil {
		t.Fatal(err)
	}
	const questions = 5000
	r, returned := &Recorder{History: w}, make([]history.Time, questions)
	for k := range questions {
		q := &Question{Record: history.Check{Chain: k}}
		r.Observe(client.Attempt{Validator: 0, Tag: q})
		r.Observe(client.Attempt{Validator: 1, Tag: q, Answer: api.Answer{Verdict: api.Valid}})
		r.Finish(q)
		returned[k] = history.Now()
		r.Observe(client.Attempt{Validator: 2, Tag: q}) // It has lost the race.
	}
	r.Flush()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}

	files, err := history.Find(history.Checks, dir)
	if err != nil {
		t.Fatal(err)
	}
	validators := make([][][]int, questions)
	for record, err := range files[0].Records() {
		if err != nil {
			t.Fatal(err)
		}
		check, asked := record.(*history.Check), []int(nil)
		for _, a := range check.Attempts {
			asked = append(asked, a.Validator)
		}
		if timed := len(asked) > 1; timed != (check.Done != 0) || check.Done > returned[check.Chain] {
			t.Fatalf("a record of %v was done at %d, and its callback returned at %d", asked, check.Done, returned[check.Chain])
		}
		validators[check.Chain] = append(validators[check.Chain], asked)
	}
	for k, got := range validators {
		if want := [][]int{{0, 1}, {2}}; !reflect.DeepEqual(got, want) {
			t.Fatalf("question %d has records of the validators %v, want %v", k, got, want)
		}
	}
}
