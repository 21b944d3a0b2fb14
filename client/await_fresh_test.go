package client

import (
	"testing"

	"github.com/meridian-network/belay/api"
)

func TestAWaitIsNotEndedByACallThatIsOlderThanIt(t *testing.T) {
	// The test takes the place of the group's goroutine.
	c, topic, block := new(Client), waitTopic{level: api.CrossUnsafe}, api.Block{Number: 7}
	g := &awaitGroup{waitTopic: topic, client: c, waits: map[api.Block][]*blockWait{}, added: make(chan struct{}, 1)}
	c.awaitGroups.all = map[waitTopic]*awaitGroup{topic: g}
	says := func(call int, standing api.Standing) {
		g.tell(awaitReply{call: call, outcomes: []api.BlockOutcome{{Block: block, Standing: standing}}})
	}
	early, _ := c.awaitGroups.join(c, topic, block)
	_, first := g.nextCall()
	late, _ := c.awaitGroups.join(c, topic, block)
	says(first, api.Live)
	blocks, second := g.nextCall()
	says(second, api.RolledBack)
	if early.outcome.Standing != api.Live || late.outcome.Standing != api.RolledBack || len(blocks) != 1 || len(g.waits) > 0 {
		t.Errorf("the waits got %q and %q, the second call had %v, and %d are left", early.outcome.Standing, late.outcome.Standing, blocks, len(g.waits))
	}
}
