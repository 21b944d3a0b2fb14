package stories

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/test/chaintest"
)

var firstSecret, nextSecret = config.Secret(strings.Repeat("5e", 32)), config.Secret(strings.Repeat("6f", 32))

func onCallIsAdmin(v *node) {
	withOnCall(v)
	v.config.Admins[0].Role = api.RoleAdmin
}

// rotates replaces the admin secret, which the story's operator then uses at some validators.
func (v *node) rotates(at ...*node) {
	v.configures(withAdmin(api.MainAdmin, api.RoleAdmin, nextSecret))
	for _, other := range at {
		other.admin = other.adminWith(nextSecret)
	}
}

// refusesUntil tries some secrets again and again, until something holds.
func (v *node) refusesUntil(what string, holds func() bool, secrets ...config.Secret) {
	v.t.Helper()
	for _, secret := range secrets {
		revoked := v.adminWith(secret)
		waitFor(v.t, what, func() bool {
			held := holds()
			for _, method := range []string{"admin_admins", "admin_settings", "admin_keys"} {
				if revoked.Call(v.t.Context(), nil, method) == nil {
					v.t.Fatalf("a revoked secret calls %s at %s", method, v.config.Name)
				}
			}
			if revoked.Call(v.t.Context(), nil, "admin_halt", api.HaltRequest{Reason: "a thief"}) == nil {
				v.t.Fatalf("a revoked secret halts at %s", v.config.Name)
			}
			return held
		})
	}
}

func TestSettings_ACredentialIsAddedAtOneVoterAndAReaderNeverLearnsIt(t *testing.T) {
	_, voters, reader := alikeWithAReader(t)
	voters[0].configures(withAdmin("on-call", api.RoleHalt, onCallSecret))
	for _, v := range voters {
		waitFor(t, "the credential", func() bool { return v.letsIn(onCallSecret) })
	}
	if reader.settings(); reader.letsIn(onCallSecret) {
		t.Error("the reader knows the secret")
	}
	voters[1].configures(withoutAdmin("on-call"))
	voters[2].refusesUntil("nothing", func() bool { return true }, onCallSecret)
	s := voters[2].settings()
	withAdmin("again", api.RoleRead, onCallSecret)(s)
	wantCode(t, voters[2].apply(s), api.CodeRefused)
}

func TestSettings_AVoterThatMissedARevocationNeverLetsItIn(t *testing.T) {
	eachCase(t, []string{"down", "wiped", "cut-off"}, func(t *testing.T, fault string) {
		voters, between := newNetwork(t).foundLinked(3, 0)
		sameNodes(voters...)
		for _, v := range voters {
			onCallIsAdmin(v)
		}
		start(voters...)
		missed := voters[2]
		if missed.settings(); fault == "cut-off" {
			between.sever(missed, voters[0])
			between.sever(missed, voters[1])
		} else {
			missed.stop()
		}
		voters[0].configures(withoutAdmin("on-call"))
		voters[0].rotates(voters...)
		switch fault {
		case "cut-off":
			between.mend(missed, voters[0])
			between.mend(missed, voters[1])
		case "wiped":
			missed.forgetsSettings()
			must(t, os.RemoveAll(missed.config.DataDir))
			fallthrough
		default:
			missed.launch()
		}
		missed.refusesUntil("the new secret", func() bool { return missed.letsIn(nextSecret) }, onCallSecret, firstSecret)
		waitFor(t, "its file to have the new secret", func() bool {
			secret, _ := config.ReadSecret(missed.config.JWTSecretFile)
			return secret == nextSecret.Bytes()
		})

		// It remembers that with no peer, and its operator can still get in.
		stopEach(voters...)
		must(t, os.RemoveAll(missed.config.DataDir))
		missed.launch()
		missed.refusesUntil("its listener", func() bool { return missed.letsIn(nextSecret) }, onCallSecret, firstSecret)
	})
}

func TestSettings_AClusterWithNoQuorumTakesANewSecretFromItsFiles(t *testing.T) {
	_, voters, _ := alikeWithAReader(t)
	voters[0].rotates(voters...)
	stopEach(voters...)
	v, fresh := voters[0], config.Secret(strings.Repeat("11", 32))
	must(t, os.WriteFile(v.config.JWTSecretFile, []byte(fresh), 0o600))
	v.launch()
	v.refusesUntil("the new secret", func() bool { return v.letsIn(fresh) }, firstSecret)
	start(voters[1:]...)
	v.ready()
	v.warnsOf(api.TroubleCredential)
	if v.letsIn(fresh) {
		t.Error("a secret that was never agreed outlasts the emergency")
	}
}

func TestSettings_ARestoreOfAnOlderBackupBringsBackNoCredentialAndNoNode(t *testing.T) {
	eachCase(t, []string{"the-restorer-remembers", "another-voter-remembers"}, func(t *testing.T, who string) {
		n, voters, reader := alikeWithAReader(t, onCallIsAdmin)
		v, backup, old, next := voters[0], filepath.Join(t.TempDir(), "backup"), voters[0].endpoints[n.A], n.A.Serve(t)
		reader.stop()
		v.settings()
		v.saveBackup(backup)
		v.configures(func(s *config.Settings) { withoutAdmin("on-call")(s); through(n.A, next.URL+"/KEY")(s) })
		v.rotates(voters...)
		for _, voter := range voters {
			voter.readsThrough(n.A, next)
			waitFor(t, "the new secret", func() bool { return voter.letsIn(nextSecret) })
		}
		for _, voter := range voters {
			voter.stop()
			must(t, os.RemoveAll(voter.config.DataDir))
		}
		if who == "another-voter-remembers" {
			v.forgetsSettings()
		} else {
			voters[1].forgetsSettings()
			voters[2].forgetsSettings()
			defer v.staysUnasked(old)()
		}
		v.restoreFrom(backup)
		launchAll(voters...)
		v.refusesUntil("the cluster", func() bool { return v.admin.Call(t.Context(), nil, "admin_keys") == nil }, onCallSecret, firstSecret)
		v.readsThrough(n.A, next)
		v.confirm()
		for _, voter := range voters {
			voter.refusesUntil("nothing", func() bool { return true }, onCallSecret, firstSecret)
			voter.readsThrough(n.A, next)
		}
	})
}

func TestSettings_WhatNobodyRemembersWaitsForTheOperatorsWord(t *testing.T) {
	n, v := alone(t)
	dead, backup := n.S.Serve(t), filepath.Join(t.TempDir(), "backup")
	v.configures(func(s *config.Settings) {
		withAdmin("thief", api.RoleAdmin, onCallSecret)(s)
		through(n.S, dead.URL)(s)
	})
	v.saveBackup(backup)
	v.configures(withoutAdmin("thief"))
	v.stop()
	dead.Hold(chaintest.Everything)

	heir := n.elsewhere()
	must(t, os.WriteFile(heir.config.JWTSecretFile, []byte(nextSecret), 0o600))
	heir.admin, heir.follows(n.S).Override = heir.adminWith(nextSecret), true
	heir.takeOver(backup)
	heir.launch()
	heir.refusesUntil("the cluster", func() bool { return heir.admin.Call(t.Context(), nil, "admin_keys") == nil }, onCallSecret, firstSecret)
	err := heir.vouch(votersStopped)
	if err == nil || !strings.Contains(err.Error(), "the credential thief") || !strings.Contains(err.Error(), "belay config get") {
		t.Fatalf("the confirmation gives %v", err)
	}
	heir.configures(func(s *config.Settings) {
		withoutAdmin("thief")(s)
		through(n.S, heir.endpoints[n.S].URL)(s)
		through(n.A, heir.endpoints[n.A].URL)(s)
	})
	heir.confirm()
	heir.refusesUntil("nothing", func() bool { return true }, onCallSecret, firstSecret)
}

func TestSettings_NoRestoreTakesAnAdminSecretThatWasRotatedOut(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.rotates(v)
	v.saveBackup(backup)
	v.stop()
	if said, err := n.elsewhere().tryRestore(backup, "none"); err == nil || !strings.Contains(said, "rotated out") {
		t.Errorf("the restore ends with %v, having said %s", err, said)
	}
}

func TestSettings_VotersOnOldDisksProposeAgainWhatTheyRemember(t *testing.T) {
	n, voters, reader := alikeWithAReader(t, onCallIsAdmin)
	reader.stop()
	voters[0].settings()
	var putBack func()
	whileStopped(voters, func() { putBack = keepDisks(t, voters...) })
	next := n.A.Serve(t)
	voters[0].configures(func(s *config.Settings) { withoutAdmin("on-call")(s); through(n.A, next.URL)(s) })
	for _, v := range voters {
		v.readsThrough(n.A, next)
	}
	time.Sleep(time.Second)
	whileStopped(voters, func() {
		putBack()
		voters[0].forgetsSettings()
	})
	voters[0].readsThrough(n.A, next)
	voters[0].refusesUntil("nothing", func() bool { return true }, onCallSecret)
}

func TestSettings_ARestoreAddsALaterChainAgainWithTheNodesThatItHadLast(t *testing.T) {
	n := newNetwork(t)
	v, next := n.configure("validator-0"), n.C.Serve(t)
	v.config.Network.Chains = v.config.Network.Chains[:2]
	restore := v.start().backUp()
	must(t, v.addChain(n.C, v.endpoints[n.C]))
	v.configures(through(n.C, next.URL+"/KEY"))
	restore()
	v.readsThrough(n.C, next)
	v.confirm()
	n.C.KeepFilling(t)
	v.shows("cross-unsafe", n.C.Add(hello))
}

// Only its note of that release's gossip tells the reader of the removal.
func TestSettings_ACredentialThatTheLastReleaseHadRevokedStaysSoAtAReader(t *testing.T) {
	n, _ := threeVoters(t)
	reader := n.configure("reader")
	withOnCall(reader)
	const note = `{"voters":{"validator-0":[{"name":"on-call","role":"halt","fingerprint":"308c1cf8","dropped":true}]}}`
	must(t, os.WriteFile(reader.configPath+".memory.admins", []byte(note), 0o600))
	reader.start().settings()
	reader.refusesUntil("nothing", func() bool { return true }, onCallSecret)
}

// A skip waits for the voters that are left. They come only after the call, and one of them knows of the revocation.
func TestSettings_ALoneVoterKeepsNoSkipOfACredentialThatOthersKnowRevoked(t *testing.T) {
	eachCase(t, []string{"validator-1", "validator-1,validator-1"}, func(t *testing.T, skipped string) {
		_, voters, reader := alikeWithAReader(t, onCallIsAdmin)
		knows, dead, missed := voters[0], voters[1], voters[2]
		stopEach(reader, missed)
		knows.configures(withoutAdmin("on-call"))
		stopEach(dead, knows)
		wantCode(t, missed.callsAloneUntil([]*node{knows}, "admin_skipVoters", strings.Split(skipped, ",")), api.CodeUnauthorized)
	})
}

// A founding waits for the other voters too. Their files have dropped the credential, and they are founders already.
func TestSettings_ALoneVoterKeepsNoFoundingOfACredentialThatOthersHaveDropped(t *testing.T) {
	voters := newNetwork(t).found(3)
	missed := voters[2]
	onCallIsAdmin(missed)
	must(t, os.RemoveAll(missed.config.DataDir))
	wantCode(t, missed.callsAloneUntil(voters[:2], "admin_found"), api.CodeUnauthorized)
}

// callsAloneUntil starts a voter by itself, has the on-call credential call it, and starts some others while that waits.
func (v *node) callsAloneUntil(others []*node, method string, params ...any) error {
	v.launch()
	v.opensItsListener()
	answer := make(chan error, 1)
	go func() { answer <- v.adminWith(onCallSecret).Call(v.t.Context(), nil, method, params...) }()
	time.Sleep(3 * time.Second)
	launchAll(others...)
	return <-answer
}
