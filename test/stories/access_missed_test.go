package stories

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

func TestAccess_AReaderRefusesACredentialThatTheVotersHaveDropped(t *testing.T) {
	n := newNetwork(t)
	voters, reader := n.found(3), n.configure("a-reader")
	reader.config.Voters = n.voters
	all := append(slices.Clone(voters), reader)
	for _, v := range all {
		withOnCall(v)
	}
	start(all...)
	waitFor(t, "the reader takes the credential", func() bool { return reader.letsIn(onCallSecret) })
	dropOnCall(voters...)
	waitFor(t, "the reader refuses it", func() bool { return !reader.letsIn(onCallSecret) })
	must(t, reader.admin.Call(t.Context(), nil, "admin_admins"))
}

func TestAccess_ANewVoterWhoseFileHasARevokedCredentialIsRefused(t *testing.T) {
	n := newNetwork(t)
	voters, next := n.found(3), n.configure("validator-3")
	next.config.Voters = append(slices.Clone(n.voters), config.Voter{Name: next.config.Name, Peer: next.config.Listen.Peer})
	for _, v := range append(slices.Clone(voters), next) {
		withOnCall(v)
	}
	start(voters...)
	dropOnCall(voters[:2]...)
	next.start()
	waitFor(t, "the newcomer hears of the revocation", func() bool { return !next.letsIn(onCallSecret) })

	replace := func() error {
		return voters[0].admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: next.config.Name, Replaces: voters[2].config.Name})
	}
	waitFor(t, "the refusal", func() bool {
		err := replace()
		if err == nil {
			t.Fatal("it has become a voter")
		}
		return strings.Contains(err.Error(), `the credential "on-call"`)
	})
	next.config.Admins = nil
	next.writeConfig()
	waitFor(t, "the replacement", func() bool { return replace() == nil })
}

func TestAccess_ARevokedCredentialTakesNoBackupAtAVoterThatHasJustWoken(t *testing.T) {
	voters := newNetwork(t).found(3)
	for _, v := range voters {
		withOnCall(v)
		v.config.Admins[0].Role = api.RoleAdmin
	}
	start(voters...)
	missed := voters[2]
	onCall := missed.adminWith(onCallSecret)
	waitFor(t, "a backup", func() bool { return onCall.Backup(t.Context(), io.Discard) == nil })
	missed.pause()
	dropOnCall(voters[:2]...)
	time.Sleep(2 * time.Second) // A revocation may take that long.
	missed.wake()
	waitFor(t, "the revocation", func() bool {
		if onCall.Backup(t.Context(), io.Discard) == nil {
			t.Fatal("it has taken a backup")
		}
		return !missed.letsIn(onCallSecret)
	})
}
