package safety_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

// The heads are a new block, a rebuild, one with no news, one that leaves a live block, and two returns to invalid blocks, each of which needs its own notice.
func TestHeadsTogetherDoWhatTheyDoOneByOne(t *testing.T) {
	s := newScript(t, 5)
	s.run("block B1 A1.0", "block C1 A1.0", "block D1 A1.0", "see A1 B1 C1 D1", "head A1' C0 D0")
	heads := new(safety.Findings)
	var each []safety.Record
	for _, name := range []string{"E1", "B1'", "E1", "A1", "C2", "D2"} {
		head := s.observeHead(s.block(name)).record.(*safety.Head)
		heads.Heads, each = append(heads.Heads, *head), append(each, head)
	}
	apart := s.state
	_, refusals := s.state.Sift(each)
	for k := range heads.Heads {
		var err error
		if apart, err = apart.Apply(&heads.Heads[k]); fmt.Sprint(refusals[k]) != fmt.Sprint(err) || (err != nil) != (k == 2 || k == 3) {
			t.Errorf("head %d: alone %v, and together %v", k, err, refusals[k])
		}
	}
	together, err := s.state.Apply(heads)
	if err != nil {
		t.Fatal(err)
	}
	got, _ := together.Notices(1)
	want, _ := apart.Notices(1)
	if s.same("the notices", describeNotices(got), describeNotices(want)); len(got) != 2 || together.Fingerprint() != apart.Fingerprint() {
		t.Errorf("%d notices, and fingerprint %x in place of %x", len(got), together.Fingerprint(), apart.Fingerprint())
	}
	if _, err := together.Apply(heads); !errors.Is(err, safety.ErrNoNews) {
		t.Errorf("a second time: %v", err)
	}
}
