package retention

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/match"
	"github.com/meridian-network/belay/internal/peer"
)

func TestNoRestoreIsConfirmedUntilSomeVotersDiskHasRoom(t *testing.T) {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	start := func(name string, capacityBytes int64) (*Keeper, api.Member) {
		sources := &ingest.Sources{Logs: match.Logs{Index: logindex.NewIndex(t.TempDir(), logindex.Options{CapacityBytes: capacityBytes})}}
		k := &Keeper{Name: name, Transport: transport, Sources: func() *ingest.Sources { return sources }}
		listener := httptest.NewUnstartedServer(nil).Listener
		go func() { _ = transport.Serve(t.Context(), listener, http.HandlerFunc(k.ServeRoom)) }()
		return k, api.Member{Name: name, Peer: listener.Addr().String(), Voter: true, Alive: true}
	}
	atFull, full := start("full", 1)
	_, alsoFull := start("also-full", 1)
	atRoomy, roomy := start("roomy", 1<<30)
	reader := roomy
	reader.Voter = false
	for name, c := range map[string]struct {
		at      *Keeper
		members []api.Member
		refused bool
	}{
		"every voter's is full": {atFull, []api.Member{full, alsoFull, reader}, true},
		"a peer's has room":     {atFull, []api.Member{full, alsoFull, roomy}, false},
		"its own has room":      {atRoomy, []api.Member{full, roomy}, false},
	} {
		if err := c.at.CheckRoom(t.Context(), c.members); (err != nil) != c.refused {
			t.Errorf("if %s, it gives %v", name, err)
		}
	}
}
