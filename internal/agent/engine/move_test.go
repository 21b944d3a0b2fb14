package engine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

func TestASteadilySlowNodeIsNotTakenForAPause(t *testing.T) {
	for takes, wantLooks := range map[time.Duration]int{lookLasts / 2: 1, lookLasts + 1: 2, slowLookLasts: looks} {
		synctest.Test(t, func(t *testing.T) {
			made := 0
			err := Freshly(func() error { made++; time.Sleep(takes); return nil })
			if made != wantLooks || (err == nil) != (takes < slowLookLasts) {
				t.Errorf("%d looks of %v each gave %v", made, takes, err)
			}
		})
	}
}

// The node's clock is 20 s ahead, and it reads only the one claim that the Engine API defines.
func TestAForkchoiceLapsesAtANodeThatKnowsNoExpiry(t *testing.T) {
	nodesTime, lapses := time.Now().Add(20*time.Second).Truncate(time.Second), make(chan time.Time, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("engine_forkchoice")) {
			var claims jwt.RegisteredClaims
			_, _, _ = jwt.NewParser().ParseUnverified(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), &claims)
			lapses <- claims.IssuedAt.Add(time.Minute)
		}
		w.Header().Set("Date", nodesTime.UTC().Format(http.TimeFormat))
		const result = `"result": {"number": "0x1", "payloadStatus": {"status": "VALID"}}`
		if batch := []struct{ ID int }{}; json.Unmarshal(body, &batch) == nil {
			_, _ = fmt.Fprintf(w, `[{"id": %d, %s}, {"id": %d, %[2]s}]`, batch[0].ID, result, batch[1].ID)
		} else {
			_, _ = fmt.Fprintf(w, `{"id": 1, %s}`, result)
		}
	}))
	defer server.Close()
	secret := filepath.Join(t.TempDir(), "secret")
	err := os.WriteFile(secret, []byte(strings.Repeat("e5", 32)), 0o600)
	node, failure := Open(&config.Agent{Engine: &config.AgentEngine{URL: server.URL, JWTSecretFile: secret}})
	if err := errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	head := api.Block{Number: 1}
	if err := node.MoveTo(t.Context(), func(context.Context) (Expected, error) { return Expected{Block: head}, nil }, head); err != nil {
		t.Fatal(err)
	}
	if lasts := (<-lapses).Sub(nodesTime); lasts != 2*time.Second {
		t.Errorf("the token lasts for %v", lasts)
	}
}
