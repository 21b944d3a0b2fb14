package retention

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex"
	"github.com/meridian-network/belay/internal/peer"
)

func TestAVoterThatIsDownDoesNotCountAsHoldingItsShare(t *testing.T) {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	holding := func(name string, blocks int) api.Member {
		mux := http.NewServeMux()
		mux.HandleFunc(SharePath, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, logindex.ShareHeld) })
		mux.HandleFunc(HoldingsPath, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, `{"0x1":{"Held":[{"End":%d}],"Unexpired":{"End":20}}}`, blocks)
		})
		listener := httptest.NewUnstartedServer(nil).Listener
		go func() { _ = transport.Serve(t.Context(), listener, mux) }()
		return api.Member{Name: name, Peer: listener.Addr().String(), Voter: true, Alive: true}
	}
	k, down := new(Keeper), api.Member{Name: "down", Voter: true}
	k.Transport = transport
	leaving := holding("leaving", 20)
	err = k.CheckLeaving(t.Context(), leaving, []api.Member{holding("half", 10), down})
	if err == nil || !strings.Contains(err.Error(), "block 10") {
		t.Errorf("its leaving with the last copy gives %v", err)
	}
	if err := k.CheckLeaving(t.Context(), leaving, []api.Member{holding("whole", 20), down}); err != nil {
		t.Error(err)
	}
}
