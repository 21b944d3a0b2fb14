package ethrpc_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/optest"
)

// pollThrough returns the error of one poll of a node.
func pollThrough(t *testing.T, address string) error {
	chain := ethrpc.New(config.Chain{ID: message.ChainIDFromUint64(901), Nodes: []string{address}}, slog.New(slog.DiscardHandler))
	defer chain.Close()
	_, err := chain.Nodes().Nodes[0].Poll(t.Context(), time.Minute)
	return err
}

func TestANodesOwnErrorShowsNoKey(t *testing.T) {
	node := optest.Serve(t, func(optest.Call) (any, error) { return nil, errors.New("s3cr3tK3y0123 is not allowed") })
	if err := pollThrough(t, node.URL+"/v2/s3cr3tK3y0123"); strings.Contains(err.Error(), "s3cr3t") {
		t.Errorf("the error shows the key: %v", err)
	}
}
