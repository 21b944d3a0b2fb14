package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/api/checkstream"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/test/eventually"
)

// behindProxy puts a reverse proxy with TLS before a cluster's first validator. It may change each request.
func (c *cluster) behindProxy(t *testing.T, options *client.Options, change func(*http.Request)) (upgraded chan net.Conn) {
	target, err := url.Parse(c.urls[0])
	must(t, err)
	transport := new(http.Transport)
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) {
		if user, _, _ := r.In.BasicAuth(); r.In.URL.Path != "/belay" || user != "ada" {
			t.Errorf("%q asked the proxy for %s", user, r.In.URL)
		}
		r.Out.URL = target
		change(r.Out)
	}})
	upgraded = make(chan net.Conn, 100)
	proxy.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateHijacked {
			upgraded <- conn
		}
	}
	proxy.StartTLS()
	t.Cleanup(transport.CloseIdleConnections)
	t.Cleanup(proxy.Close)
	c.urls[0] = "https://ada:secret@" + proxy.Listener.Addr().String() + "/belay"
	options.TLS = proxy.Client().Transport.(*http.Transport).TLSClientConfig
	return upgraded
}

func TestChecksPassAnyProxyAndUseTheStreamWhereItDoes(t *testing.T) {
	for name, c := range map[string]struct {
		drops         string
		option, posts bool
	}{
		"passes everything":     {},
		"passes no WebSocket":   {drops: "Connection", posts: true},
		"drops the subprotocol": {drops: "Sec-WebSocket-Protocol", posts: true},
		"is to be sent JSON":    {option: true, posts: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, options := startCluster(t, 1), client.Options{JSON: c.option}
			var posted atomic.Bool
			cluster.behindProxy(t, &options, func(r *http.Request) {
				if r.Header.Del(c.drops); r.Method == http.MethodPost {
					posted.Store(true)
				}
			})
			belay := cluster.connect(t, options)
			held := submit(belay, waitingFor(101))
			checks, want := mixed(600)
			got, err := belay.CheckAll(t.Context(), checks)
			if must(t, err); !slices.Equal(got, want) || posted.Load() != c.posts {
				t.Errorf("the answers are right: %t; JSON was posted: %t", slices.Equal(got, want), posted.Load())
			}
			if cluster.Arrive(101); <-held != valid {
				t.Error("a check that waited was given up")
			}
		})
	}
}

func TestAStreamThatWasClosedWhileIdleCostsNoAnswer(t *testing.T) {
	cluster, options := startCluster(t, 1), client.Options{}
	streams := cluster.behindProxy(t, &options, func(*http.Request) {})
	belay := cluster.connect(t, options)
	for i := range 10 {
		requireValid(t, belay, i)
		_ = (<-streams).Close()
	}
}

// scriptedStream returns a client of a validator that gives one reply to the first frame of each stream.
func scriptedStream(t *testing.T, reply string) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{checkstream.Protocol}})
		if err == nil {
			context.AfterFunc(t.Context(), func() { _ = conn.CloseNow() })
			_, _, _ = conn.Read(t.Context())
			_ = conn.Write(t.Context(), websocket.MessageBinary, []byte(reply))
		}
	}))
	t.Cleanup(server.Close)
	return (&cluster{urls: []string{server.URL}}).connect(t, client.Options{})
}

func TestNonsenseOnTheStreamIsNeverTakenForAnAnswer(t *testing.T) {
	const sound = "\x81\x00\x01\x02\x00"
	requireValid(t, scriptedStream(t, sound), 0)
	for _, reply := range []string{"", "<html>", sound[:4], sound + "\x00", "\x81\x00\x01\x00\x00", "\x81\x02\x01\x02\x00"} {
		if answer, err := scriptedStream(t, reply).Check(t.Context(), checkOf(0)); answer.Verdict != api.Retry || err == nil {
			t.Errorf("%q was read as %+v, %v", reply, answer, err)
		}
	}
}

func TestAnAnswerDoesNotWaitForTheRestOfItsBatch(t *testing.T) {
	answers := make(chan api.Answer, 1)
	scriptedStream(t, "\x81\x02\x01\x02\x00").SubmitAll([]client.Submission{
		{Check: checkOf(0), Done: func(api.Answer, error) {}},
		{Check: checkOf(1), Done: func(answer api.Answer, _ error) { answers <- answer }},
	})
	if answer := <-answers; answer != valid {
		t.Errorf("got %+v", answer)
	}
}

// The validator never answers some checks, as if they waited for a node or a second hashing.
func TestBatchesWithSlowChecksKeepNoOtherFromLeaving(t *testing.T) {
	const batches, each = 300, 256
	for name, isSlow := range map[string]func(id uint64) bool{
		"one of each batch":            func(id uint64) bool { return id%each == 0 },
		"all but one of each batch":    func(id uint64) bool { return id%each != 0 },
		"all of three batches in four": func(id uint64) bool { return id/each%4 != 3 },
	} {
		t.Run(name, func(t *testing.T) {
			belay := (&cluster{urls: []string{answeringAllBut(t, isSlow)}}).connect(t, client.Options{})
			var answered, quick atomic.Int64
			for id := range uint64(batches * each) {
				if !isSlow(id) {
					quick.Add(1)
				}
			}
			one := client.Submission{Check: checkOf(0), Done: func(api.Answer, error) { answered.Add(1) }}
			belay.SubmitAll(slices.Repeat([]client.Submission{one}, batches*each))
			eventually.Holds(t, "all the others are answered", func() bool { return answered.Load() == quick.Load() })
		})
	}
}

// answeringAllBut returns the URL of a validator that says valid at once to each check on its stream, or else nothing.
func answeringAllBut(t *testing.T, isSlow func(id uint64) bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{checkstream.Protocol}})
		if err != nil {
			return
		}
		defer conn.CloseNow() // The client's Close waits for the checks that have no answer.
		for err == nil {
			conn.SetReadLimit(checkstream.MaxFrameBytes)
			var frame []byte
			_, frame, err = conn.Read(t.Context())
			var out checkstream.ResultWriter
			if in, kind := checkstream.Open(frame); kind == checkstream.Checks {
				for k, header := 0, in.Header(); k < header.Count; k++ {
					if !isSlow(header.ID(k)) {
						out.Add(&checkstream.Result{ID: header.ID(k), Answer: valid})
					}
				}
			}
			if len(out.Frame) > 0 {
				err = conn.Write(t.Context(), websocket.MessageBinary, out.Frame)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestACheckThatIsTooLargeFailsAlone(t *testing.T) {
	vast := checkOf(0)
	vast.AccessList = slices.Repeat(vast.AccessList, 40_000)
	answers, err := startCluster(t, 1).connect(t, client.Options{}).CheckAll(t.Context(), []api.Check{checkOf(0), vast, checkOf(1)})
	if code(err) != api.CodeBadRequest || !slices.Equal(answers, []api.Answer{valid, {Verdict: api.Retry}, valid}) {
		t.Errorf("got %+v, %v", answers, err)
	}
}

func TestAClientOfALoadBalancerDoesNotStayWithAnUnsureValidator(t *testing.T) {
	cluster, options := startCluster(t, 2), client.Options{}
	ailing := cluster.validators[0]
	healthy, err := url.Parse(cluster.urls[1])
	must(t, err)
	cluster.urls = cluster.urls[:1]
	cluster.behindProxy(t, &options, func(r *http.Request) {
		if ailing.cutOff.Load() {
			r.URL = healthy
		}
	})
	belay := cluster.connect(t, options)
	requireValid(t, belay, 0)
	ailing.cutOff.Store(true)
	eventually.Holds(t, "a valid answer", func() bool {
		answer, _ := belay.Check(t.Context(), checkOf(0))
		return answer == valid
	})
}

func TestAStreamThatWasDeclinedIsTriedAgain(t *testing.T) {
	cluster, options := startCluster(t, 1), client.Options{}
	var mended atomic.Bool
	var posts atomic.Int64
	cluster.behindProxy(t, &options, func(r *http.Request) {
		if r.Method == http.MethodPost {
			posts.Add(1)
		} else if !mended.Load() {
			panic(http.ErrAbortHandler)
		}
	})
	belay := cluster.connect(t, options)
	requireValid(t, belay, 0)
	mended.Store(true)
	eventually.Holds(t, "a check needs no post", func() bool {
		before := posts.Load()
		requireValid(t, belay, 0)
		return posts.Load() == before
	})
}

func TestAStreamThatHoldsNoMoreChecksStopsPinging(t *testing.T) {
	const held, answered, pong = "\x81\x00\x04\x06future", "\x81\x00\x01\x02\x00", "\x82\x01"
	var pings atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{checkstream.Protocol}})
		for frames := 0; err == nil; frames++ {
			if _, _, err = conn.Read(t.Context()); err == nil {
				pings.Store(int64(frames))
				err = conn.Write(t.Context(), websocket.MessageBinary, []byte([]string{held, answered, pong}[min(frames, 2)]))
			}
		}
	}))
	t.Cleanup(server.Close)
	check := checkOf(0)
	check.WaitMS = 10_000
	c := (&cluster{urls: []string{server.URL}}).connect(t, client.Options{})
	eventually.Holds(t, "a held check is answered", func() bool {
		answer, _ := c.Check(t.Context(), check)
		return answer == valid
	})
	before := pings.Load()
	time.Sleep(time.Second)
	if more := pings.Load() - before; more > 4 {
		t.Errorf("it sent %d more pings", more)
	}
}
