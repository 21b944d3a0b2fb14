package validator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/operator"
	"github.com/meridian-network/belay/internal/operator/revocation"
)

const (
	// withDropped is the query that asks for a peer's whole ledger. 659892ff ignores it, and gives what it lists.
	withDropped = "dropped"
	// A change waits for at most doubtPatience to learn whether its credential is revoked. A dead voter must not block a halt.
	doubtPatience, doubtPace = time.Second, 10 * time.Millisecond
)

// serveAdmins answers a peer at [operator.AdminsPath].
func (a *admins) serveAdmins(w http.ResponseWriter, r *http.Request) {
	reply := slices.DeleteFunc(slices.Clone(a.ledger.Of(a.name)), func(e revocation.Entry) bool {
		return e.Dropped && !r.URL.Query().Has(withDropped)
	})
	_ = json.NewEncoder(w).Encode(reply) // The asker notices a short body.
}

func (v *Validator) voterNames() (names []string) {
	for _, voter := range v.knownVoters() {
		names = append(names, voter.Name)
	}
	return names
}

// knownVoters goes by the configuration while the log names none.
func (v *Validator) knownVoters() (voters []config.Voter) {
	for _, member := range v.log.Members() {
		if member.Voter {
			voters = append(voters, config.Voter{Name: member.Name, Peer: member.Peer})
		}
	}
	if len(voters) == 0 {
		return v.config.Voters
	}
	return voters
}

// keepHearingRevocations has one request at a time on its way to each other voter.
func (v *Validator) keepHearingRevocations(ctx context.Context, ledger *revocation.Ledger) {
	var asking sync.WaitGroup
	defer asking.Wait()
	var busy sync.Map
	for ok := true; ok; ok = sleep.For(ctx, rereadPace) {
		for _, voter := range v.knownVoters() {
			if voter.Name == v.config.Name {
				continue
			}
			if _, isAsked := busy.Swap(voter.Name, true); !isAsked {
				asking.Go(func() {
					defer busy.Delete(voter.Name)
					var entries []revocation.Entry
					if asked := time.Now(); v.exchange.Ask(ctx, voter.Peer, operator.AdminsPath+"?"+withDropped, &entries) == nil {
						ledger.Hear(voter.Name, entries, asked)
					}
				})
			}
		}
	}
}

// isRevoked is asked just before a change. A voter that was down, paused or cut off has a quorum before it has heard of revocations.
// If a doubt lasts, the voters that are silent are taken to be like any that has dropped the credential.
func (a *admins) isRevoked(ctx context.Context, admin api.Admin) bool {
	ctx, cancel := context.WithTimeout(ctx, doubtPatience)
	defer cancel()
	for {
		if s := a.ledger.StandingOf(admin, a.voters()); !s.InDoubt || !sleep.For(ctx, doubtPace) {
			return s.Revoked || (s.InDoubt && s.Drops > 0)
		}
	}
}

func differenceTrouble(s revocation.Standing) api.Trouble {
	outcome := "It works wherever it is listed."
	if s.Revoked {
		outcome = "Most voters have dropped it, so this release refuses it."
	}
	return api.Trouble{
		Kind: api.TroubleCredentialsDiffer, Warning: true, Name: s.Name,
		Text: fmt.Sprintf("The credential %s at %s is missing, or has another secret or role, at %s. %s",
			s.Name, strings.Join(s.ListedBy, " and "), strings.Join(s.LackedBy, " and "), outcome),
		Advice: "Give every voter the same `admins` and secrets. No restart is needed.",
	}
}
