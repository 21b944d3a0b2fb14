package diagnosis

import (
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func agentTroubles(name names, id message.ChainID, agent *api.AgentStatus) []api.Trouble {
	if agent == nil || len(agent.Problems) == 0 {
		return nil
	}
	return []api.Trouble{{
		Kind: api.TroubleAgent, Warning: true, ChainID: id,
		Text: sentence("the agent %s of %s needs attention: %s", agent.Name, name(id), strings.Join(agent.Problems, "; ")),
		Advice: "Have the chain's operator mend that; `belay doctor agent` tests its settings. Meanwhile its " +
			"blocks may be read more slowly, and a batcher, pool or sequencer that goes through it may be held up.",
	}}
}
