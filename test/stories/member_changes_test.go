package stories

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// withoutADeadVoter removes the last of three, and returns the other two. No file is edited.
func withoutADeadVoter(voters []*node, end func(*node)) []*node {
	start(voters...)
	end(voters[2])
	waitFor(voters[0].t, "the removal", func() bool {
		_ = voters[0].admin.Call(voters[0].t.Context(), nil, "admin_removeMember", "validator-2")
		return len(voters[0].members()) == 2
	})
	return voters[:2]
}

func TestMember_WithNoArchiveARemovalNeedsAnEditOfTheListsAndNoRestart(t *testing.T) {
	n := newNetwork(t)
	left := withoutADeadVoter(n.found(3), (*node).stop)
	a1 := n.A.Add(hello)
	for _, v := range left {
		v.listsTrouble(api.TroubleListedInVain, "the cluster waits for it")
	}
	stopAll(left...)
	launchAll(left...)
	left[0].logs("take it out of that list")
	for _, v := range left {
		v.config.Voters = n.voters[:2]
		v.writeConfig()
	}
	left[0].says(a1.Message(0), "valid cross-unsafe")
}

func TestMember_AStaleListOfVotersStopsAStartOnlyIfTheMemoryFilesAreLost(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	shareStore(voters...)
	left := withoutADeadVoter(voters, (*node).kill)
	a1 := n.A.Add(hello)
	killAll(left...)
	start(left...)
	left[0].says(a1.Message(0), "valid cross-unsafe")
	if slices.ContainsFunc(left[0].status().Diagnosis, func(t api.Trouble) bool { return t.Kind == api.TroubleListedInVain }) {
		t.Error("the status asks for an edit that nothing needs")
	}

	killAll(left...)
	must(t, os.Remove(left[0].configPath+".memory.voters"))
	for _, v := range left {
		v.launch()
	}
	left[0].logs("take it out of that list")
	for _, v := range left {
		v.config.Voters = n.voters[:2]
		v.writeConfig()
	}
	left[0].says(a1.Message(0), "valid cross-unsafe")
}

// The validator that was given `belay members replace` dies halfway, and the operator goes on as docs/running/members.md says.
func TestMember_ADeadVoterIsShutOutThoughItsReplacementFailsHalfway(t *testing.T) {
	n, voters := threeVoters(t)
	asked, other, dead, next := voters[0], voters[1], voters[2], n.configure("validator-3").start()
	is := func(v *node, such func(api.Member) bool) func(api.Member) bool {
		return func(m api.Member) bool { return m.Name == v.config.Name && such(m) }
	}
	alive, votes := func(m api.Member) bool { return m.Alive }, func(m api.Member) bool { return m.Voter }
	dead.kill()
	waitFor(t, "the new member to be heard", func() bool { return slices.ContainsFunc(asked.members(), is(next, alive)) })

	replaced := make(chan error, 1)
	go func() {
		replaced <- asked.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name, Replaces: dead.config.Name})
	}()
	waitFor(t, "the new voter", func() bool { return slices.ContainsFunc(other.members(), is(next, votes)) })
	asked.kill()
	t.Log("the replacement:", <-replaced)
	// If the new voter had yet to vote, all must now stop, and would wait for a voter that their files still listed.
	for _, v := range []*node{asked, other, next} {
		v.config.Voters = n.voters[:2]
		v.writeConfig()
	}
	asked.start()
	t.Log("the command that finishes it:", asked.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name}))

	dead.launch()
	waitFor(t, "the old voter to be refused", func() bool {
		if node, err := dead.client.Node(t.Context()); err == nil && node.Ready {
			t.Fatal("the voter that was replaced while it was dead is a member again")
		}
		return strings.Contains(dead.said.String(), "has been removed from the cluster")
	})
	waitFor(t, "the old voter to give that as its problem, and advise no recovery", func() bool {
		node, err := dead.client.Node(t.Context())
		return err == nil && strings.Contains(node.Problem, "has been removed") && !strings.Contains(node.Problem, "recover")
	})
}

// Nothing fails here. The command is merely given to the voter that is to go, which is a voter as the documents ask.
func TestMember_AVoterThatIsAskedToReplaceItselfLeavesThreeVoters(t *testing.T) {
	n, voters := threeVoters(t)
	old, next := voters[0], n.configure("validator-3").start()
	waitFor(t, "the new member to be heard", func() bool {
		return slices.ContainsFunc(old.members(), func(m api.Member) bool { return m.Name == next.config.Name && m.Alive })
	})
	err := old.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name, Replaces: old.config.Name})
	voters[1].status() // It has caught up.
	if left := slices.DeleteFunc(voters[1].members(), func(m api.Member) bool { return !m.Voter }); len(left) != 3 {
		t.Fatalf("%d voters are left, and the command said: %v", len(left), err)
	}
}

// The operator names last year's voter, from the shell's history. No replacement is unfinished, so there is nothing to finish.
func TestMember_AVoterThatWasReplacedCannotBeReplacedAgain(t *testing.T) {
	n, voters := threeVoters(t)
	asked, old := voters[0], voters[2]
	replaceWith := func(name string) error {
		n.configure(name).start()
		waitFor(t, "the new member to be heard", func() bool {
			return slices.ContainsFunc(asked.members(), func(m api.Member) bool { return m.Name == name && m.Alive })
		})
		return asked.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: name, Replaces: old.config.Name})
	}
	old.kill()
	must(t, replaceWith("validator-3"))
	err := replaceWith("validator-4")
	if now := slices.DeleteFunc(asked.members(), func(m api.Member) bool { return !m.Voter }); len(now) != 3 {
		t.Fatalf("there are %d voters, and the command said: %v", len(now), err)
	}
	wantCode(t, err, api.CodeRefused)
}

func TestMember_AReplacementThatIsDoneSucceedsAgain(t *testing.T) {
	n, voters := threeVoters(t)
	asked, next := voters[0], n.configure("validator-3").start()
	waitFor(t, "the new member to be heard", func() bool { return asked.hearsMember(next) })
	replace := func(old string) error {
		return asked.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name, Replaces: old})
	}
	must(t, replace("validator-2"))
	must(t, replace("validator-2"))
	wantCode(t, replace("validator-1"), api.CodeRefused)
	wantCode(t, replace("stranger"), api.CodeRefused)
	// Success would say that it is shut out.
	voters[2].kill()
	waitFor(t, "the old voter to be missed", func() bool { return !asked.hearsMember(voters[2]) })
	wantCode(t, replace("validator-2"), api.CodeRefused)
	must(t, asked.admin.Call(t.Context(), nil, "admin_removeMember", "validator-2"))
	must(t, replace("validator-2"))
}

func (v *node) hearsMember(other *node) bool {
	return slices.ContainsFunc(v.members(), func(m api.Member) bool { return m.Name == other.config.Name && m.Alive })
}

// Its file still lists no voters. To found a cluster there would make a second one, which knows of no halt.
func TestMember_ALoneValidatorThatWasGivenMoreVotersIsToldToRejoin(t *testing.T) {
	n, v := alone(t)
	n.voters = []config.Voter{{Name: v.config.Name, Peer: v.config.Listen.Peer}}
	for _, name := range []string{"validator-1", "validator-2"} {
		next := n.configure(name).start()
		waitFor(t, "the new member to be heard", func() bool { return v.hearsMember(next) })
		must(t, v.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: name}))
		n.voters = append(slices.Clip(n.voters), config.Voter{Name: name, Peer: next.config.Listen.Peer})
	}
	halt := v.halt("an incident")
	v.kill()
	must(t, os.RemoveAll(v.config.DataDir))
	v.launch()
	v.logs("list them all under `voters`")
	<-v.exited
	v.config.Voters = n.voters
	v.start().resume(halt)
}
