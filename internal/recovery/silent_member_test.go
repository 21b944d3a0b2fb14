package recovery

import (
	"testing"

	"github.com/meridian-network/belay/internal/raftlog"
)

// A peer that has not answered leaves an empty Recollection.
func TestAConfirmationNeedsTheWordOfEveryMember(t *testing.T) {
	members := []raftlog.Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "reader"}}
	for third, want := range map[string]string{"": "c", "reader": "c", "c": "reader"} {
		if got, silent := silentMember([]Recollection{{Name: "a"}, {Name: "b"}, {Name: third}}, members); got != want || silent != (want != "") {
			t.Errorf("once a, b and %q have answered, it waits for %q", third, got)
		}
	}
	if got, silent := silentMember([]Recollection{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "reader"}}, members); silent {
		t.Errorf("once all have answered, it waits for %q", got)
	}
}
