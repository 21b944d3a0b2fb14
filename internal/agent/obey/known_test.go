package obey

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/known"
)

func TestARebuildOutlastsARestartOfTheRollupNode(t *testing.T) {
	if known.Bug(t, "nobody-sequences", `nobody sequences`) {
		return
	}
	r := newRig(t)
	r.heldUpBy("the conductors stay paused")
	r.rollup.SetActive(false)
	r.loseAllPatience()
	if r.passes(); !r.rollup.Active() {
		t.Error("nobody sequences")
	}
}

// wantImpostorIgnored takes the rig's validator for an impostor, which answers at the address of a true one.
func wantImpostorIgnored(t *testing.T, start func(*httptest.Server)) {
	r := newRig(t)
	target, err := url.Parse(r.belay.URL)
	must(t, err)
	impostor := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(target))
	start(impostor)
	defer impostor.Close()
	r.obeyer.orders.belay, err = client.New([]string{impostor.URL}, client.Options{})
	must(t, err)
	defer r.obeyer.orders.belay.Close()
	if r.passes(); r.execution.Head().Hash != r.oldHead.Hash {
		t.Error("the agent has obeyed an impostor")
	}
}

func TestNoImpostorOrdersARebuildOverHTTPS(t *testing.T) {
	wantImpostorIgnored(t, (*httptest.Server).StartTLS)
}

func TestNoImpostorOrdersARebuildOverPlainHTTP(t *testing.T) {
	if known.Bug(t, "orders-in-the-clear", `has obeyed an impostor`) {
		return
	}
	wantImpostorIgnored(t, (*httptest.Server).Start)
}
