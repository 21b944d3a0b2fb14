package raftlog

// MayBeReplacing reports whether the voters are as [Log.ReplaceVoter] leaves them between its two steps.
func (l *Log) MayBeReplacing() bool {
	membership := l.view.Load().Membership
	return len(membership.Removed) > 0 && len(membership.Voters)%2 == 0
}
