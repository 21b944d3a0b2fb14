package raftlog

import (
	"context"
	"testing"
)

// RemoveVoter judges nothing between its look at the members and the change.
func (n *node) RemoveVoter(ctx context.Context, name string) error {
	version, err := n.MembersVersion(ctx)
	if err != nil {
		return err
	}
	return n.Log.RemoveVoter(ctx, name, version)
}

// ReplaceVoter does likewise.
func (n *node) ReplaceVoter(ctx context.Context, old, name string) error {
	version, err := n.MembersVersion(ctx)
	if err != nil {
		return err
	}
	return n.Log.ReplaceVoter(ctx, old, name, version)
}

func TestARemovalThatWasJudgedBeforeAnotherIsRefused(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	judgedAt, err := nodes[1].MembersVersion(deadline(t))
	must(t, err)
	must(t, nodes[0].RemoveVoter(deadline(t), "v2"))
	wantError(t, nodes[1].Log.RemoveVoter(deadline(t), "v0", judgedAt), "changed by someone else")
	wantVoters("v0 v1", nodes...)
}
