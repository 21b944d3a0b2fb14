package settings

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/raftlog"
)

// askTimeout bounds the wait for the voters' word on a credential. A dead voter must not block a halt.
const askTimeout = time.Second

// askPace is how often silent voters are asked again.
const askPace = 50 * time.Millisecond

// withDropped is the query that asks a peer for the revoked secrets too.
const withDropped = "dropped"

// listing is a credential that a voter accepts, or once did.
type listing struct {
	api.Admin
	// Dropped alone is what 12f1ce31 says of one that has left its file. Revoked is the agreed log's word.
	Dropped bool `json:"dropped,omitzero"`
	Revoked bool `json:"revoked,omitzero"`
}

// recallDropped reads 12f1ce31's note of what each voter lists or has dropped. The agreed log never had those removals.
func recallDropped(cfg *config.Config) (all []listing) {
	for _, ofVoter := range notes.Recall[struct{ Voters map[string][]listing }](notes.Of(cfg).OldAdmins()).Voters {
		all = append(all, ofVoter...)
	}
	return all
}

func (k *Keeper) listAdmins(r *http.Request) any {
	return k.Now().listings(r.URL.Query().Has(withDropped))
}

func (f *InForce) listings(withRevoked bool) []listing {
	all := []listing{}
	for _, c := range f.Credentials {
		all = append(all, listing{Admin: describe(c.listed())})
	}
	for _, hash := range f.agreed.Revoked {
		if withRevoked {
			all = append(all, listing{api.Admin{Fingerprint: fingerprint(hash)}, true, true})
		}
	}
	return all
}

// IsRevoked says whether a credential that opened the admin listener must still be refused, for a call that arrived at
// some time. This validator may have been down, paused or cut off, so it confirms the log first.
// If that does not settle it, the voters that answer do: most must list the credential, or none may lack it.
func (k *Keeper) IsRevoked(ctx context.Context, c Credential, arrived time.Time) bool {
	_, unconfirmed := k.Quorum.ReadAsOf(ctx, arrived)
	now := k.Now()
	if !slices.Contains(now.Credentials, c) {
		return true
	}
	isReader := now.file.Config.Reader() && !k.Replica.Load().HasVoter(k.Config.Name)
	listedBy, lackedBy := k.heard.Load().tally(c.listed()) // The log may have yet to take a removal from the files.
	isAgreed := lists(now.agreed.Admins, c.listed()) && (now.agreed.AdminsChosen || (len(listedBy) > 0 && len(lackedBy) == 0))
	admin := describe(c.listed())
	wasDropped := slices.Contains(k.droppedBefore, listing{Admin: admin, Dropped: true}) && !lists(now.agreed.Admins, c.listed())
	if unconfirmed == nil && (isAgreed || (isReader && len(now.agreed.Admins) > 0 && !wasDropped)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	voters := k.voters()
	accepting, lacking := 0, 0
	if !isReader {
		accepting++
	}
	for _, voter := range askEach[[]listing](ctx, k, voters, AdminsPath+"?"+withDropped) {
		switch {
		case slices.Contains(voter.said, listing{api.Admin{Fingerprint: admin.Fingerprint}, true, true}):
			return true
		case slices.Contains(voter.said, listing{Admin: admin}):
			accepting++
		case !isReader || slices.Contains(voter.said, listing{Admin: admin, Dropped: true}): // A reader may have its own.
			lacking++
		}
	}
	return (lacking > 0 || wasDropped) && accepting <= len(voters)/2
}

// AwaitMostVoters waits until most voters answer, this one included, and reports whether they did. If so many are given
// up that no majority is left, it does not wait.
func (k *Keeper) AwaitMostVoters(ctx context.Context, givenUp []string) bool {
	isGivenUp := func(m raftlog.Member) bool { return slices.Contains(givenUp, m.Name) }
	for ok := true; ok; ok = sleep.For(ctx, askPace) {
		voters := k.voters()
		left := slices.DeleteFunc(slices.Clone(voters), isGivenUp)
		if len(left) <= len(voters)/2 || len(askEach[[]listing](ctx, k, voters, AdminsPath))+1 > len(voters)/2 {
			return true
		}
	}
	return false
}
