package operator

import (
	"maps"
	"slices"
	"testing"

	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

func TestOpenRPCListsExactlyTheMethodsServed(t *testing.T) {
	server := rpctest.NewServer(new(rpctest.Backend))
	server.HandleOperations(new(Operator))
	door := rpctest.Open(server)
	defer door.Stop()
	c, err := client.New([]string{door.URL}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	type tag struct{ Name string }
	var document struct {
		Methods []struct {
			Name string
			Tags []tag
		}
	}
	if err := c.Call(t.Context(), &document, "rpc.discover"); err != nil {
		t.Fatal(err)
	}
	adminOnly := map[string]bool{}
	for _, method := range document.Methods {
		adminOnly[method.Name] = slices.Contains(method.Tags, tag{"admin"})
	}
	if served := server.Methods(); !maps.Equal(adminOnly, served) {
		t.Errorf("documented: %v\nserved:     %v", adminOnly, served)
	}
}
