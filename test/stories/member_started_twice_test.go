package stories

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// The first validator-0 seems dead, so another is started on an empty disk, at a new address. But the first was only paused.
func TestMember_AVoterThatWasStartedAgainElsewhereConfirmsNothingWhenItWakes(t *testing.T) {
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	first := voters[0]
	first.says(a1.Message(0), "valid cross-unsafe")
	first.pause()
	time.Sleep(2 * time.Second) // until its streams have been given up

	second := n.configure(first.config.Name)
	second.config.Voters = slices.Clone(n.voters)
	second.config.Voters[0] = config.Voter{Name: first.config.Name, Peer: second.config.Listen.Peer}
	second.start()
	stale, rest := follower(voters[1:])
	other := rest[0]
	stale.keeps("cross-unsafe", a1)

	stale.pause()
	time.Sleep(2 * time.Second)
	other.halt("held by a majority")
	second.pause()
	other.pause()
	first.wake()
	stale.wake()
	stale.neverValid(a1)
}

// Two of three voters seem dead, so both are started at new addresses, on copies of their folders. But they were only paused.
// To each other they are a majority that has slept, while the third is down. So no halt may be acknowledged without them.
func TestMember_MostVotersThatWereStartedAgainElsewhereConfirmNothingWhenTheyWake(t *testing.T) {
	firsts, third, a1 := mostVotersPaused(t)
	n := third.network
	list, seconds := slices.Clone(n.voters), []*node{}
	for k, first := range firsts {
		second := n.configure(first.config.Name)
		list[k], seconds = config.Voter{Name: first.config.Name, Peer: second.config.Listen.Peer}, append(seconds, second)
	}
	for k, second := range seconds {
		must(t, os.CopyFS(second.config.DataDir, os.DirFS(firsts[k].config.DataDir)))
		second.hideItsReturn()
	}
	all := append(seconds, third)
	for _, v := range all {
		v.config.Voters = list
		v.launch()
	}
	waitFor(t, "the refusal", func() bool {
		return slices.ContainsFunc(all, func(v *node) bool { return strings.Contains(v.said.String(), "their first processes may still run at") })
	})
	acknowledgesNoHalt := func() {
		ctx, stop := context.WithTimeout(t.Context(), 4*time.Second)
		defer stop()
		if _, err := third.admin.Halt(ctx, api.HaltRequest{Reason: "without the first processes"}); err == nil {
			t.Fatal("a halt is acknowledged")
		}
	}
	acknowledgesNoHalt()
	firsts[1].kill() // The other is no majority, but would let this one revive.
	acknowledgesNoHalt()

	firsts[0].kill()
	third.halt("held by every voter")
	third.pause() // or they would hear of the later history, and stop
	launchAll(firsts...)
	for _, first := range firsts {
		first.neverSays(2*time.Second, "valid", a1.Message(0), api.CrossUnsafe)
	}
}
