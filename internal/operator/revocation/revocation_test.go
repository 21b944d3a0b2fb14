package revocation

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

func TestAReadersCredentialStaysRevokedOnceTheVotersAreReplaced(t *testing.T) {
	shared, own := api.Admin{Name: "shared"}, api.Admin{Name: "own"}
	l := &Ledger{entries: map[string][]Entry{}, asOf: map[string]time.Time{}}
	l.Hear("reader", []Entry{{Admin: shared}, {Admin: own}}, time.Now())
	l.Hear("former", []Entry{{Admin: shared, Dropped: true}}, time.Now())
	l.Hear("present", nil, time.Now())
	if !l.StandingOf(shared, []string{"present"}).Revoked {
		t.Error("the credential has come back")
	}
	if l.StandingOf(own, []string{"present"}).Revoked {
		t.Error("one that no voter ever had is revoked")
	}
}
