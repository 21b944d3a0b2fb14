package validator

import (
	"testing"

	"github.com/meridian-network/belay/internal/raftlog"
)

// A peer that has not answered leaves an empty recollection.
func TestAConfirmationNeedsTheWordOfMostVoters(t *testing.T) {
	members := []raftlog.Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "reader"}}
	for second, want := range map[string]bool{"": false, "reader": false, "c": true} {
		if got := fromMostVoters([]recollection{{Name: "a"}, {}, {Name: second}}, members); got != want {
			t.Errorf("that a and %q are enough is %v", second, got)
		}
	}
}
