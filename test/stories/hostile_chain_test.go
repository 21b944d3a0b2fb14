package stories

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

var vastHashes = flag.Uint64("vast-hashes", 1<<18+1, "the length of a vast batch")

// The junk extends nothing, so no chain has any use for it. The validator has too little memory to decode it.
func TestAVastBatchOfJunkStopsNoChain(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.config.Limits.MemoryMB = 256
	v.start()
	a1, b1 := n.A.Add(hello), n.B.Add(hello)
	v.shows("cross-unsafe", a1, b1)

	vast := post(a1.Child().Child())
	vast.Data = append(binary.BigEndian.AppendUint64(vast.Data[:120], *vastHashes), make([]byte, 32**vastHashes)...)
	n.S.Add(vast, post(a1))
	n.S.Add(post(b1))
	v.shows("cross-safe", b1, a1)
	v.says(n.B.Add(hello).Message(0), "valid cross-unsafe")
	v.told()
}

func TestAChainThatRewritesItsAnchorKeepsNoValidatorFromStarting(t *testing.T) {
	n := newNetwork(t)
	anchor := n.A.Add(hello)
	v := n.configure("validator-0").start()
	replace(anchor)
	v.kill()
	v.start().says(n.B.Add(hello).Message(0), "valid cross-unsafe")
	v.logs("but the anchor is")

	v.kill()
	v.endpoints[n.A].Restart(n.C)
	v.start().says(n.B.Add(hello).Message(0), "valid cross-unsafe")
}

// C's node claims to have A's transaction, and passes on A's block. Nothing on A depends on C.
func TestOneChainsNodeChangesNoReportOfAnothersTransaction(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	a1, mirror := n.A.Add(hello), n.A.Serve(t)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		to := v.endpoints[n.C]
		if strings.Contains(string(request), a1.Hash.Hex()) {
			to = mirror
		}
		if reply, err := http.Post(to.URL, "application/json", bytes.NewReader(request)); err == nil {
			defer reply.Body.Close()
			_, _ = io.Copy(w, reply.Body)
		}
	}))
	t.Cleanup(relay.Close)
	v.follows(n.C).RPC = relay.URL
	v.start().shows("cross-unsafe", a1)

	waitFor(t, "C's report", func() bool { _, err := v.client.Transaction(t.Context(), n.C.ID, a1.Hash, 0); return err == nil })
	report, err := v.client.Transaction(t.Context(), n.A.ID, a1.Hash, 0)
	must(t, err)
	if got := *report.Messages[0].Message; got != a1.Message(0) {
		t.Errorf("A's transaction is said to have sent a message of chain %v", got.Identifier.ChainID)
	}
}
