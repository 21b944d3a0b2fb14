package agentlink_test

import (
	"testing"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

var one, two = chaintest.Empty("one", 1).ID, chaintest.Empty("two", 2).ID

func TestOnlyAChainsOwnAgentIsBelieved(t *testing.T) {
	own, impostor := *agenttest.New(t, one).Config, *agenttest.New(t, one).Config
	ask := func(chain message.ChainID, agent config.ChainAgent) error {
		client := agentlink.NewClient(chain, agent)
		defer client.Close()
		_, err := client.Status(t.Context())
		return err
	}
	eventually.Holds(t, "the chain's own agent is believed", func() bool { return ask(one, own) == nil })
	// The impostor would answer, as it is sent the token that it wants.
	impostor.PublicKey = own.PublicKey
	if ask(one, impostor) == nil {
		t.Error("a server with another key was believed")
	}
	if ask(two, own) == nil {
		t.Error("another chain's agent was believed")
	}
	own.Token = config.AgentKey{0xee}.ChainAgent("").Token
	if ask(one, own) == nil {
		t.Error("the agent answered a wrong token")
	}
}
