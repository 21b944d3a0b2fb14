package agentlink_test

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/agentlink"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/agenttest"
	"github.com/meridian-network/belay/test/chaintest"
	"github.com/meridian-network/belay/test/eventually"
)

var one, two = chaintest.Empty("one", 1).ID, chaintest.Empty("two", 2).ID

func atGenesis(time.Time) (uint64, bool) { return 0, true }

func TestOnlyAChainsOwnAgentIsBelieved(t *testing.T) {
	own, impostor := *agenttest.New(t, one).Config, *agenttest.New(t, one).Config
	unsent := func(chain message.ChainID, agent config.ChainAgent) (bool, error) {
		client := agentlink.NewClient(chain, agent)
		defer client.Close()
		client.Check(t.Context(), 0, 0, atGenesis)
		unsent, err := client.Unsent(t.Context())
		return unsent(5, 1000), err
	}
	eventually.Holds(t, "the chain's own agent is believed", func() bool {
		said, _ := unsent(one, own)
		return said
	})
	// The impostor would answer, as it is sent the token that it wants.
	impostor.PublicKey = own.PublicKey
	if said, err := unsent(one, impostor); said || err == nil {
		t.Errorf("a server with another key was believed: %v, %v", said, err)
	}
	if said, err := unsent(two, own); said || err == nil {
		t.Errorf("another chain's agent was believed: %v, %v", said, err)
	}
	own.Token = config.AgentKey{0xee}.ChainAgent("").Token
	if said, err := unsent(one, own); said || err == nil {
		t.Errorf("the agent answered a wrong token: %v, %v", said, err)
	}
}

func TestABlockIsUnsentOnlyIfItIsHigherAndLater(t *testing.T) {
	released := &agentlink.Released{Height: 10, Timestamp: 1000, UptimeSeconds: 60}
	for name, c := range map[string]struct {
		number, timestamp uint64
		now               int64
		want              bool
	}{
		"higher and later":              {11, 1001, 1060, true},
		"at the released height":        {10, 1001, 1060, false},
		"from the second of the start":  {11, 1000, 1060, false},
		"the agent's clock is slow":     {11, 1500, 1560, false},
		"the validator's clock is slow": {11, 1000, 500, false},
	} {
		if got := released.Excludes(c.number, c.timestamp, time.Unix(c.now, 0)); got != c.want {
			t.Errorf("%s: unsent is %v", name, got)
		}
	}
}

func TestAnAgentThatTheBatcherBypassesLosesItsWord(t *testing.T) {
	agent := agenttest.New(t, one)
	client := agentlink.NewClient(one, *agent.Config)
	defer client.Close()
	wantWord := func(want bool, posted uint64) {
		t.Helper()
		var said bool
		eventually.Holds(t, "the agent answers", func() bool {
			var err error
			client.Check(t.Context(), posted, 1000, atGenesis)
			word, failure := client.Unsent(t.Context())
			said, err = word(9, 1000), failure
			return err == nil && client.Describe(true).Reached
		})
		if shown := client.Describe(true).SaysUnsent; said != want || shown != want {
			t.Errorf("with block %d posted, the word is %v, and is shown as %v", posted, said, shown)
		}
	}
	agent.Release(3)
	wantWord(true, 3)
	if described := client.Describe(false); described.SaysUnsent || len(described.Problems) != 1 {
		t.Errorf("with no sequencer marked, got %+v", described)
	}
	wantWord(false, 4)
	agent.Release(5) // The batcher is back, and may leave again.
	wantWord(false, 4)
}

func TestAProcessIsBelievedOnlyAboveTheHeightAtWhichItWasMet(t *testing.T) {
	agent := agenttest.New(t, one)
	client := agentlink.NewClient(one, *agent.Config)
	defer client.Close()
	checksAt := func(height uint64, known bool) {
		eventually.Holds(t, "the agent answers", func() bool {
			client.Check(t.Context(), 0, 0, func(time.Time) (uint64, bool) { return height, known })
			return client.Describe(true).Reached
		})
	}
	wantUnsent := func(want bool, number uint64) {
		t.Helper()
		eventually.Holds(t, "the agent answers", func() bool {
			unsent, err := client.Unsent(t.Context())
			if err == nil && unsent(number, 1000) != want {
				t.Errorf("the word on block %d is unsent: %v", number, !want)
			}
			return err == nil
		})
	}
	checksAt(0, false)
	wantUnsent(false, 1)
	checksAt(5, true)
	checksAt(7, true)
	wantUnsent(false, 5)
	wantUnsent(true, 6)
	agent.Restart()
	wantUnsent(false, 7)
	checksAt(8, true)
	wantUnsent(false, 8)
	wantUnsent(true, 9)
}
