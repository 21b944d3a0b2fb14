package stories

import (
	"io"
	"os"
	"slices"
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

func TestAccess_ANewVoterWhoseFileHasARevokedCredentialRefusesIt(t *testing.T) {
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
	next.refusesUntil("the replacement", func() bool { return replace() == nil }, onCallSecret)
	next.ready()
	next.refusesUntil("nothing", func() bool { return true }, onCallSecret)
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
	succeeds(t, "a backup", func() error { return onCall.Backup(t.Context(), io.Discard) })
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

// The others dropped it under a release that remembered no removal.
func TestAccess_ACredentialThatMostVotersNeverListedHaltsAtNone(t *testing.T) {
	voters := newNetwork(t).found(3)
	missed := voters[2]
	withOnCall(missed)
	start(voters...)
	if _, err := missed.adminWith(onCallSecret).Halt(t.Context(), api.HaltRequest{Reason: "a former colleague"}); err == nil {
		t.Error("it has halted every chain")
	}
	waitFor(t, "the refusal of every call", func() bool { return !missed.letsIn(onCallSecret) })
	withOnCall(voters[1])
	voters[1].writeConfig()
	waitFor(t, "it to work once most voters list it", func() bool { return missed.letsIn(onCallSecret) })
}

// None of the present voters has ever listed either of the reader's credentials.
func TestAccess_AReadersCredentialStaysRevokedOnceTheVotersAreReplaced(t *testing.T) {
	eachCase(t, []string{"dropped-from-the-file", "applied", "the-reader-was-down-and-wiped"}, func(t *testing.T, how string) {
		n := newNetwork(t)
		former, present, reader := n.found(1)[0], n.configure("validator-1"), n.configure("a-reader")
		withOnCall(former)
		withOnCall(reader)
		reader.config.Admins = append(reader.config.Admins, config.Admin{Name: "own", Role: api.RoleRead, Secret: nextSecret})
		start(former, reader)
		waitFor(t, "the reader takes the credential", func() bool { return reader.letsIn(onCallSecret) })
		wipe := func() {
			reader.stop()
			reader.forgetsSettings()
			must(t, os.RemoveAll(reader.config.DataDir))
		}
		switch how {
		case "applied":
			former.configures(withoutAdmin("on-call"))
		case "the-reader-was-down-and-wiped":
			wipe()
			fallthrough
		default:
			dropOnCall(former)
		}
		present.start()
		if how == "the-reader-was-down-and-wiped" {
			reader.start()
		}
		waitFor(t, "the new voter", func() bool {
			return former.admin.Call(t.Context(), nil, "admin_addVoter", api.VoterRequest{Name: "validator-1"}) == nil
		})
		waitFor(t, "the removal", func() bool {
			return present.admin.Call(t.Context(), nil, "admin_removeMember", former.config.Name) == nil
		})
		reader.hasVoters("validator-1")
		former.stop()
		for range 2 {
			began := time.Now()
			reader.refusesUntil("its own credential", func() bool {
				return time.Since(began) > 5*time.Second && reader.letsIn(nextSecret)
			}, onCallSecret)
			reader.stop()
			reader.start()
		}
	})
}
