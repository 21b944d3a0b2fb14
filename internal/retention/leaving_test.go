package retention

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logindex/fill"
	"github.com/meridian-network/belay/internal/peer"
)

func TestAVoterThatIsDownDoesNotCountAsHoldingItsShare(t *testing.T) {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	holding := func(name string, blocks int) api.Member {
		mux := http.NewServeMux()
		mux.HandleFunc(SharePath, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, fill.ShareHeld) })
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

func TestAStoppedVoterDoesNotLeaveBeforeTheOthersHaveReadTheirDisksThrough(t *testing.T) {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(SharePath, func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprint(w, map[bool]fill.Share{true: fill.ShareUnread}[r.URL.Query().Has("read")])
	})
	listener := httptest.NewUnstartedServer(nil).Listener
	go func() { _ = transport.Serve(t.Context(), listener, mux) }()
	staying := api.Member{Name: "damaged", Peer: listener.Addr().String(), Voter: true, Alive: true}
	err = (&Keeper{Transport: transport}).CheckLeaving(t.Context(), api.Member{Name: "stopped", Voter: true}, []api.Member{staying})
	if err == nil || !strings.Contains(err.Error(), "start stopped. If its disk is gone for good, give --disk-lost") {
		t.Errorf("got %v", err)
	}
}

// Each time that one is asked, both have filled ten more blocks. The one that leaves stays 25 ahead.
func TestARunningVoterMayLeaveWhileTheHistoryIsBeingFilled(t *testing.T) {
	transport, err := peer.New("test", nil)
	if err != nil {
		t.Fatal(err)
	}
	var filled atomic.Int64
	filling := func(share fill.Share, lead int64) api.Member {
		mux := http.NewServeMux()
		mux.HandleFunc(SharePath, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, share) })
		mux.HandleFunc(HoldingsPath, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, `{"0x1":{"Held":[{"First":%d,"End":9000}],"Unexpired":{"End":9000}}}`, 9000-lead-filled.Add(10))
		})
		listener := httptest.NewUnstartedServer(nil).Listener
		go func() { _ = transport.Serve(t.Context(), listener, mux) }()
		return api.Member{Name: "voter", Peer: listener.Addr().String(), Voter: true, Alive: true}
	}
	k := new(Keeper)
	k.Transport = transport
	for name, c := range map[string]struct {
		share   fill.Share
		lead    int64
		refused bool
	}{
		"a little ahead":    {fill.ShareAwaited, 25, false},
		"far ahead":         {fill.ShareAwaited, 5000, true},
		"with a dead chain": {fill.ShareUnasked, 0, true},
	} {
		err := k.CheckLeaving(t.Context(), filling(c.share, c.lead), []api.Member{filling(c.share, 0)})
		if (err != nil) != c.refused || (c.refused && !strings.Contains(err.Error(), "still copying")) {
			t.Errorf("%s, its leaving gives %v", name, err)
		}
	}
}
