package stories

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/known"
)

// Two of three voters seem dead, so both are started at new addresses, on copies of their folders. But they were only paused.
// To each other they are a majority that has slept, while the third is down.
func TestMostVotersThatWereStartedAgainElsewhereConfirmNothingWhenTheyWake(t *testing.T) {
	if known.Bug(t, "A10-most-voters", `says valid cross-unsafe after .*, though a halt was acknowledged`) {
		return
	}
	n, voters := threeVoters(t)
	a1 := n.A.Add(hello)
	firsts, third := voters[:2], voters[2]
	for _, v := range voters {
		v.says(a1.Message(0), "valid cross-unsafe")
	}
	list, seconds := slices.Clone(n.voters), []*node{}
	for k, first := range firsts {
		first.pause()
		second := n.configure(first.config.Name)
		list[k], seconds = config.Voter{Name: first.config.Name, Peer: second.config.Listen.Peer}, append(seconds, second)
	}
	time.Sleep(2 * time.Second) // until their streams have been given up
	third.kill()
	for k, second := range seconds {
		must(t, os.CopyFS(second.config.DataDir, os.DirFS(firsts[k].config.DataDir)))
		second.config.Voters = list
	}
	third.config.Voters = list
	start(seconds[0], seconds[1], third)
	third.halt("held by every voter")
	third.pause() // or they would hear of the later history, and stop

	for _, first := range firsts {
		first.wake()
	}
	firsts[0].neverValid(a1)
}
