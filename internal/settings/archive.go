package settings

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
)

// Where the archive is, and its credentials, are only in the files. The log says that there is one, so that a voter
// whose file lacks it does not take its own disk for the last copy.

// mayHaveArchive says no only once every voter is heard to have none.
func (s survey) mayHaveArchive(agreed bool) bool {
	voters := s.ofVoters()
	hasOne := func(r reply[offer]) bool { return r.said.Archived }
	return slices.ContainsFunc(voters, hasOne) || (agreed && len(voters) < s.voters)
}

func (s survey) archiveTroubles() []api.Trouble {
	var lacking, urls []string
	for _, voter := range s.ofVoters() {
		if !voter.said.Archived {
			lacking = append(lacking, voter.Name)
		} else if url := voter.said.ArchiveURL; url != "" && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	if len(urls) > 1 {
		return []api.Trouble{{
			Kind: api.TroubleSettingsDiffer, Warning: true, Name: "archive",
			Text:   "The voters' files name different archives, so one may miss a restore, a skip or logs that another has put there.",
			Advice: "Give each voter's file the same `archive`, and restart those that had another, one at a time.",
		}}
	}
	if slices.Sort(lacking); len(lacking) == 0 || !s.mayHaveArchive(false) {
		return nil
	}
	return []api.Trouble{{
		Kind: api.TroubleSettingsDiffer, Warning: true, Name: "archive",
		Text:   fmt.Sprintf("The cluster has an archive, but there is none at %s.", strings.Join(lacking, " and ")),
		Advice: "Give each voter's file the same `archive`, and restart those that lacked it, one at a time.",
	}}
}

// CheckArchive refuses a new voter that lacks the cluster's archive.
func (k *Keeper) CheckArchive(ctx context.Context, member api.Member) error {
	if !k.Replica.Load().Archived() {
		return nil
	}
	var theirs offer
	if err := k.Peers.Ask(ctx, member.Peer, offerPath, &theirs); err != nil {
		return caller.Refused("%s did not say whether it has the archive; try again: %v", member.Name, err)
	} else if !theirs.Archived {
		return caller.Refused("the cluster has an archive, and %s has none. Give it the voters' `archive`, and restart it", member.Name)
	} else if own := k.Now().offer().ArchiveURL; own != "" && theirs.ArchiveURL != "" && own != theirs.ArchiveURL {
		return caller.Refused("%s has another archive than this voter. Give it the voters' `archive`, and restart it", member.Name)
	}
	return nil
}
