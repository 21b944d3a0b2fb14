package ethrpc_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/ethrpc"
	"github.com/meridian-network/belay/test/chaintest"
)

func threeEndpoints(t *testing.T, chain *chaintest.Chain) (reader *ethrpc.Chain, endpoints []*chaintest.Endpoint) {
	configured := config.Chain{ID: chain.ID}
	for i := range 3 {
		endpoints = append(endpoints, chain.Serve(t))
		configured.Nodes = append(configured.Nodes, endpoints[i].URL)
	}
	reader = ethrpc.New(configured, slog.New(slog.DiscardHandler))
	t.Cleanup(reader.Close)
	return reader, endpoints
}

func refuse(string) string { return "" }

func TestAnOldFinalBlockIsNotTakenOnOneNodesWord(t *testing.T) {
	chain := chaintest.New("a", 901, 1)
	madeUp := chain.Head().Child(chaintest.Emit("never happened"))
	old := chain.Add()
	final := chain.Add()
	reader, endpoints := threeEndpoints(t, chain)

	// The liar shows the true final block, and another block below it.
	var lie string
	other := chain.Serve(t)
	other.Lag(madeUp)
	other.Tamper(`"0x1",false`, func(reply string) string { _, lie, _ = strings.Cut(reply, `"result"`); return reply })
	alone := ethrpc.New(config.Chain{ID: chain.ID, Nodes: []string{other.URL}}, slog.New(slog.DiscardHandler))
	defer alone.Close()
	if _, err := alone.FinalHeader(t.Context(), 1, madeUp.Block); err != nil {
		t.Fatal(err)
	}
	endpoints[0].Tamper(`"0x1",false`, func(reply string) string {
		start, _, _ := strings.Cut(reply, `"result"`)
		return start + `"result"` + lie
	})

	if got, err := reader.FinalHeader(t.Context(), 1, final.Block); err != nil || got.Block() != old.Block {
		t.Errorf("with one liar of three: got %v and %v, want %v", got.Block(), err, old.Block)
	}
	endpoints[1].Tamper(chaintest.Everything, refuse)
	if got, err := reader.FinalHeader(t.Context(), 1, final.Block); !errors.Is(err, ethrpc.ErrNoAgreement) {
		t.Errorf("with a liar and a dead node: got %v and %v", got.Block(), err)
	}
}

func TestTheConcurredHeadIsTheHighestThatAMajorityHold(t *testing.T) {
	chain := chaintest.New("a", 901, 1)
	first := chain.Add()
	second, third := chain.Add(), chain.Add()
	fork := first.Child().Child().Child()
	reader, endpoints := threeEndpoints(t, chain)
	for name, c := range map[string]struct {
		heads [3]*chaintest.Block
		want  *chaintest.Block
	}{
		"one is ahead":              {[3]*chaintest.Block{third, second, first}, second},
		"one is behind":             {[3]*chaintest.Block{first, third, third}, third},
		"the highest is on a fork":  {[3]*chaintest.Block{fork, third, second}, second},
		"a fork, and one is behind": {[3]*chaintest.Block{fork, third, first}, first},
	} {
		for i, head := range c.heads {
			endpoints[i].Lag(head)
		}
		if got, err := reader.Concurred(t.Context(), (*ethrpc.Node).Head); err != nil || got.Block() != c.want.Block {
			t.Errorf("%s: got %v and %v, want %v", name, got.Block(), err, c.want.Block)
		}
	}
	endpoints[0].Tamper(chaintest.Everything, refuse)
	endpoints[1].Tamper(chaintest.Everything, refuse)
	if got, err := reader.Concurred(t.Context(), (*ethrpc.Node).Head); err == nil {
		t.Errorf("with one node left of three: got %v", got.Block())
	}
}

func TestANodeThatTrailsBesideADeadOneIsAskedAgain(t *testing.T) {
	chain := chaintest.New("a", 901, 1)
	newest := chain.Add()
	reader, endpoints := threeEndpoints(t, chain)
	endpoints[0].Tamper(chaintest.Everything, refuse)
	endpoints[1].Lag(newest.Parent)
	endpoints[1].Tamper(`"0x1"`, func(reply string) string {
		if strings.Contains(reply, `"result":null`) {
			endpoints[1].Lag(nil)
		}
		return reply
	})
	if got, err := reader.AgreedAt(t.Context(), 1); err != nil || got.Block() != newest.Block {
		t.Errorf("got %v and %v, want %v", got.Block(), err, newest.Block)
	}
}
