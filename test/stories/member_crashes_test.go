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

	// There are two voters now, so both stop for a bootstrap. With no archive, that waits for all that a file lists.
	voters[1].kill()
	asked.config.Voters, voters[1].config.Voters = n.voters[:2], n.voters[:2]
	start(asked, voters[1])
	heard()
	onceTheReaderIsReady := func(request api.VoterRequest) (err error) {
		waitFor(t, "the reader to have rejoined, and to have its peers' logs", func() bool {
			err = asked.admin.Call(t.Context(), nil, "admin_addVoter", request)
			return err == nil || (!strings.Contains(err.Error(), "start it") && !strings.Contains(err.Error(), "still copying"))
		})
		return err
	}
	wantError(t, onceTheReaderIsReady(api.VoterRequest{Name: next.config.Name}), "remove validator-2 first")
	must(t, onceTheReaderIsReady(replace))
	dead.launch()
	dead.logs("has been removed from the cluster")
}
