package agent

import (
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
)

func TestAnAgentBelievesOnlyItsOwnAuthoritysValidators(t *testing.T) {
	r := &rig{TB: t}
	target, err := url.Parse(agenttest.NewBelay(t).URL)
	r.must(err)
	validator := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(target))
	defer validator.Close()
	own := filepath.Join(t.TempDir(), "ca.pem")
	r.must(os.WriteFile(own, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: validator.Certificate().Raw}), 0o600))
	for authority, believed := range map[string]bool{own: true, "": false} {
		belay, err := dialBelay(&config.AgentBelay{URLs: []string{validator.URL}, CAFile: authority})
		r.must(err)
		if _, err := belay.Gate(t.Context(), message.ChainIDFromUint64(901)); (err == nil) != believed {
			t.Errorf("with the authority %q, the gate gives %v", authority, err)
		}
		belay.Close()
	}
}
