package cluster

import (
	"slices"

	"github.com/meridian-network/belay/internal/config"
)

// HasVoter reports whether the validator with a name is one of the voters.
func (s *Snapshot) HasVoter(name string) bool {
	return slices.ContainsFunc(s.Voters, func(voter config.Voter) bool { return voter.Name == name })
}
