package rpc

import (
	"context"
	_ "embed"
	"encoding/json"
	"sync"

	"github.com/goccy/go-yaml"
)

//go:embed openrpc.yaml
var openRPCText []byte

var openRPC = sync.OnceValues(func() ([]byte, error) { return yaml.YAMLToJSON(openRPCText) })

// discover is rpc.discover.
func discover(context.Context) (json.RawMessage, error) { return openRPC() }

// Methods returns each method served, and whether it is only on the admin listener.
func (s *Server) Methods() (adminOnly map[string]bool) {
	adminOnly = map[string]bool{belayCheckMethod: false, interopCheckMethod: false, supervisorCheckMethod: false}
	for name, m := range s.methods {
		adminOnly[name] = m.admin
	}
	return adminOnly
}
