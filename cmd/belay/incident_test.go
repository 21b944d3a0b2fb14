package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestAnIncidentIsToldInOrderWithWhatIsLost(t *testing.T) {
	t.Parallel()
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	chain, block := message.ChainIDFromUint64(901), &api.Block{Number: 5}
	incident := api.Incident{
		Validator: "v0", Doubt: &api.IncidentDoubt{At: at(1), Sign: api.SignNodes}, NoticedAt: at(15),
		Notices: []api.Notice{{
			Number: 7, Time: at(15), Cause: api.CauseRollback, Fault: api.ChainBlock{ChainID: chain, Block: *block},
			Chains: []api.Fall{{ChainID: chain, FirstReplaced: block, LastReplaced: block}},
		}},
		Waits:    []api.IncidentWait{{Text: "Settlement is silent.", Since: at(2), Until: at(14)}},
		Rebuilds: []api.IncidentRebuild{{ChainID: chain, RebuildOn: api.Block{Number: 4}, RebuiltAt: at(17)}},
		Lost:     []api.IncidentPart{api.PartWaits},
	}
	var said strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&said)
	cmd.SetContext(t.Context())
	o := newOutput(cmd)
	must(t, o.show(incident, func() { o.incident(incident) }))
	rest := strings.Join(strings.Fields(said.String()), " ")
	for _, want := range []string{
		"rollback at chain 901 block 5", "The notice came 14s later, which is over 10s.", "for 12s: Settlement is silent.",
		"Notice 7. Blocks replaced: 1.", "2s after the notice not yet", "v0 has lost all or part of what the notice waited through",
	} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is missing, or out of order, in:\n%s", want, said.String())
		}
	}
}
