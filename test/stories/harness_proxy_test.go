package stories

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/meridian-network/belay/test/testnet"
)

// proxy returns the URL of a node that sends the replies of another in its own way.
func proxy(t testing.TB, behind string, serve func(w http.ResponseWriter, request, reply []byte)) string {
	server := testnet.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := io.ReadAll(r.Body)
		response, err := http.Post(behind, "application/json", bytes.NewReader(request))
		if err != nil {
			return
		}
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body)
		serve(w, request, reply)
	}))
	t.Cleanup(server.Close)
	return server.URL
}
