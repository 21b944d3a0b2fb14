//go:build crashpoints

package stories

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
)

// The validator that was given `belay members replace` dies when the dead voter is removed, and not yet shut out.
func TestMember_AReplacementCannotBeFinishedWithoutShuttingOutTheDeadVoter(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	asked, dead := voters[0], voters[2]
	asked.launch(crashAt("mid-removal"))
	start(voters[1:]...)
	asked.ready()
	next := n.configure("validator-3").start()
	dead.kill()
	heard := func() {
		waitFor(t, "only the dead voter to be silent", func() bool {
			members := asked.members()
			return len(members) == 4 && !slices.ContainsFunc(members, func(m api.Member) bool { return m.Alive == (m.Name == dead.config.Name) })
		})
	}
	heard()
	replace := api.VoterRequest{Name: next.config.Name, Replaces: dead.config.Name}
	ctx, giveUp := context.WithCancel(t.Context())
	go func(exited <-chan struct{}) { <-exited; giveUp() }(asked.exited)
	t.Log("the replacement:", asked.admin.Call(ctx, nil, "admin_addVoter", replace))
	asked.crashes()

	asked.config.Voters = n.voters[:2] // It is one of two voters now, so both stop for a bootstrap, which waits for all that a file names.
	voters[1].kill()
	voters[1].config.Voters = n.voters[:2]
	start(asked, voters[1])
	heard()
	err := asked.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name})
	if err == nil || !strings.Contains(err.Error(), "remove validator-2 first") {
		t.Fatalf("adding the new voter gave %v", err)
	}
	waitFor(t, "the reader to have rejoined", func() bool {
		err = asked.admin.Call(t.Context(), nil, "admin_addVoter", replace)
		return err == nil || !strings.Contains(err.Error(), "start it")
	})
	must(t, err)
	dead.launch()
	dead.logs("has been removed from the cluster")
}
