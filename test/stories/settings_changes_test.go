package stories

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/chaintest"
)

// alikeWithAReader starts three voters and a reader, whose files have the same nodes. The reader has no takeover secret.
func alikeWithAReader(t *testing.T, options ...func(*node)) (n *network, voters []*node, reader *node) {
	n = newNetwork(t)
	voters, reader = n.found(3), n.configure("reader")
	must(t, os.Remove(reader.takeoverFile()))
	all := append(slices.Clone(voters), reader)
	sameNodes(all...)
	for _, v := range all {
		for _, option := range options {
			option(v)
		}
	}
	start(all...)
	return n, voters, reader
}

func TestSettings_ANodeIsReplacedEverywhereAndNoOldFileBringsItBack(t *testing.T) {
	n, voters, reader := alikeWithAReader(t)
	old, next, missed := voters[0].endpoints[n.A], n.A.Serve(t), voters[2]
	missed.stop()
	voters[0].configures(through(n.A, next.URL+"/v3/SECRET-KEY"))
	for _, v := range []*node{voters[0], voters[1], reader} {
		v.readsThrough(n.A, next)
		v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
	}

	check := missed.staysUnasked(old)
	reader.stop()
	must(t, os.RemoveAll(reader.config.DataDir))
	for _, v := range []*node{missed, reader} {
		v.endpoints[n.A] = next
		v.start().readsThrough(n.A, next)
		v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
	}
	check()
	if acts := missed.acts(); len(acts) != 1 || acts[0].Method != "admin_applySettings" || !strings.Contains(acts[0].Detail, next.URL) {
		t.Errorf("the acts are %+v", acts)
	}
}

func TestSettings_NoSecretIsShownOrStoredInTheClear(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	store := shareStore(v)
	v.config.Network.Chains = v.config.Network.Chains[:2]
	v.follows(n.B).RPC += "/SECRET-IN-FILE"
	v.follows(n.B).Agent = config.AgentKey{1}.ChainAgent("127.0.0.1:1")
	v.start().configures(func(s *config.Settings) {
		through(n.A, strings.Replace(n.A.Serve(t).URL, "://", "://user:SECRET-PASSWORD@", 1)+"#X-Key=SECRET-HEADER")(s)
		withAdmin("on-call", api.RoleHalt, onCallSecret)(s)
	})
	added := n.C.Serve(t)
	added.URL += "/SECRET-ADDED"
	n.finalize(3, hello)
	succeeds(t, "the new chain", func() error { return v.addChain(n.C, added) })
	v.says(n.C.Add(hello).Message(0), "valid cross-unsafe")
	v.configures(func(*config.Settings) {})

	backup := t.TempDir()
	v.saveBackup(filepath.Join(backup, "backup"))
	seen := map[string]string{"config get": string(v.settings().Marshal()), "the backup": gunzipped(t, filepath.Join(backup, "backup"))}
	for _, act := range v.acts() {
		seen["the acts"] += act.Detail
	}
	v.stop()
	seen["its output"] = v.said.String()
	for _, dir := range []string{v.home(), store.Folder()} {
		for name, content := range filesIn(t, dir) {
			if name != "belay.yaml" && !strings.HasSuffix(name, ".hex") {
				seen[name] = content
			}
		}
	}
	secrets := []string{"SECRET-", strings.TrimPrefix(string(v.follows(n.B).Agent.Token), "0x")}
	for _, secret := range []config.Secret{onCallSecret, config.Secret(strings.Repeat("5e", 32))} {
		secrets = append(secrets, string(secret), string(secret.Bytes().Bytes()))
	}
	for name, content := range seen {
		for _, secret := range secrets {
			if strings.Contains(content, secret) {
				t.Errorf("%s has %q", name, secret)
			}
		}
	}
}

func TestSettings_AChangeThatWouldDoHarmIsRefusedAndChangesNothing(t *testing.T) {
	n, voters, _ := alikeWithAReader(t)
	v, dead, sound := voters[0], n.A.Serve(t), n.A.Serve(t)
	v.configures(through(n.A, dead.URL, sound.URL+"/KEY", n.A.Serve(t).URL))
	dead.Hold(chaintest.Everything)
	hung := n.A.Serve(t)
	hung.Hold(chaintest.Everything)
	before := v.settings()
	for why, edit := range map[string]func(*config.Settings){
		"serves chain":     through(n.A, n.B.Serve(t).URL),
		"failed its test":  through(n.A, sound.URL, hung.URL, n.A.Serve(t).URL),
		"would be unheard": func(s *config.Settings) { s.Find(n.A.ID).Agree = 3 },
		"give the URLs":    through(n.A),
		"is missing":       func(s *config.Settings) { s.Chains = s.Chains[:2] },
		"has no chain":     func(s *config.Settings) { s.Chains = append(s.Chains, config.ChainNodes{ID: message.ChainID{7}}) },
		"locked out":       withoutAdmin(api.MainAdmin),
		"with the role":    func(s *config.Settings) { s.Admins[0].Role = api.RoleHalt },
		"the same secret":  withAdmin("twin", api.RoleRead, before.Admins[0].Secret),
		"reads no caller's": func(s *config.Settings) {
			s.Admins = append(s.Admins, config.Admin{Name: "a", Role: api.RoleRead, SecretFile: v.takeoverFile()})
		},
		"belay members":      func(s *config.Settings) { s.Voters = s.Voters[1:] },
		"abandon_after":      func(s *config.Settings) { s.AbandonAfter = time.Millisecond },
		"version: it is":     func(s *config.Settings) { s.Version = "" },
		"stands for nothing": through(n.A, strings.Replace(before.Find(n.A.ID).Nodes[1], sound.URL, hung.URL, 1)),
	} {
		s := v.settings()
		edit(s)
		if err := v.apply(s); !client.IsRefusal(err) || !strings.Contains(err.Error(), why) {
			t.Errorf("want a refusal with %q, got %v", why, err)
		}
	}
	s := v.settings()
	s.AbandonAfter = time.Hour
	outcome, err := v.admin.ApplySettings(t.Context(), api.SettingsChange{YAML: string(s.Marshal()), DryRun: true})
	if err != nil || !slices.Equal(outcome.Changes, []string{"abandon_after: 0s -> 1h0m0s"}) {
		t.Errorf("the dry run gives %v, %v", outcome, err)
	}
	if after := voters[1].settings(); !reflect.DeepEqual(after, before) {
		t.Errorf("the settings are now\n%s", after.Marshal())
	}
}

func TestSettings_OfTwoAppliesAtOnceOneIsMadeAndTheOtherIsNotCalledDone(t *testing.T) {
	_, voters, _ := alikeWithAReader(t)
	for round := range 10 {
		files, errs := []*config.Settings{voters[0].settings(), voters[1].settings()}, make([]error, 2)
		files[0].AbandonAfter, files[1].AutoHalt.CascadeBlocks = time.Duration(round+1)*time.Hour, uint64(100+round)
		var applying sync.WaitGroup
		for k := range files {
			applying.Go(func() { errs[k] = voters[k].apply(files[k]) })
		}
		applying.Wait()
		now := voters[2].settings()
		made := []bool{now.AbandonAfter == files[0].AbandonAfter, now.AutoHalt == files[1].AutoHalt}
		if made[0] == made[1] || made[0] != (errs[0] == nil) || made[1] != (errs[1] == nil) {
			t.Fatalf("made: %v, with the errors %v", made, errs)
		}
		for k, file := range files { // Each operator tries again.
			if err := voters[k].apply(file); made[k] != (err == nil) || (err != nil && !strings.Contains(err.Error(), api.SettingsOutdated)) {
				t.Fatalf("made: %v, and sent again: %v", made[k], err)
			}
		}
	}
}

func TestSettings_ACutOrALossOfVotersInTheMiddleLeavesEveryVoterWithTheSame(t *testing.T) {
	eachCase(t, []string{"cut", "all-stop"}, func(t *testing.T, fault string) {
		n := newNetwork(t)
		voters, between := n.foundLinked(3, 0)
		sameNodes(voters...)
		start(voters...)
		between.slow(5*time.Millisecond, voters[0], voters[1:]...)
		v, made := voters[0], map[bool]int{}
		for _, ms := range []time.Duration{30, 60, 70, 500} { // The record leaves after about 60 ms.
			after := ms * time.Millisecond
			s, next, done := v.settings(), n.A.Serve(t), make(chan error)
			through(n.A, next.URL)(s)
			go func() { done <- v.apply(s) }()
			time.Sleep(after)
			var err error
			between.sever(v, voters[1]) // So its peers hear no more of it, as if it had been killed.
			between.sever(v, voters[2])
			whileStopped(map[string][]*node{"all-stop": voters}[fault], func() {
				err = <-done
				between.mend(v, voters[1])
				between.mend(v, voters[2])
			})
			time.Sleep(2 * time.Second) // A record that was on its way arrives.
			now := v.settings()
			isMade := now.Find(n.A.ID).Nodes[0] == next.URL
			if made[isMade]++; (err == nil && !isMade) || (client.IsRefusal(err) && isMade) {
				t.Fatalf("after %v it is made: %v, and was answered %v", after, isMade, err)
			}
			for _, other := range voters {
				if theirs := other.settings(); !reflect.DeepEqual(theirs, now) {
					t.Fatalf("after %v, %s has\n%s\nand not\n%s", after, other.config.Name, theirs.Marshal(), now.Marshal())
				}
				if isMade {
					other.readsThrough(n.A, next)
				}
			}
		}
		if made[false] == 0 || made[true] == 0 {
			t.Errorf("the faults came only before the change, or only after: %v", made)
		}
	})
}

func TestSettings_FilesThatDifferAreNotGuessedAtUntilAnOperatorChooses(t *testing.T) {
	n := newNetwork(t)
	voters := n.found(3)
	own := voters[2].endpoints[n.A]
	sameNodes(voters...)
	v, odd, usual := voters[0], voters[2], voters[0].endpoints[n.A]
	odd.follows(n.A).RPC, odd.endpoints[n.A], odd.config.AbandonAfter = own.URL, own, time.Hour
	start(voters...)
	v.warnsOf(api.TroubleSettingsDiffer)
	v.listsOverrides(api.Override{ChainIDs: []message.ChainID{n.A.ID}})
	odd.readsThrough(n.A, own)

	s := v.settings()
	through(n.A, n.A.Serve(t).URL)(s)
	_, err := v.admin.ApplySettings(t.Context(), api.SettingsChange{YAML: string(s.Marshal()), OnlyChanges: true})
	if !client.IsRefusal(err) || !strings.Contains(err.Error(), "files differ") {
		t.Errorf("an edit of one voter's nodes gives %v", err)
	}
	v.configures(func(*config.Settings) {})
	odd.readsThrough(n.A, usual)
	v.listsOverrides()
	waitFor(t, "all to be well", func() bool { return len(odd.status().Diagnosis) == 0 })
}

func (v *node) listsOverrides(want ...api.Override) {
	v.t.Helper()
	waitFor(v.t, "the overrides", func() bool { return reflect.DeepEqual(v.status().Overrides, want) })
}

func TestSettings_OnlyAnOverrideOutranksAnOperatorAndEachIsListed(t *testing.T) {
	n, voters, reader := alikeWithAReader(t)
	listed := api.Override{Validator: reader.config.Name, ChainIDs: []message.ChainID{n.A.ID}}
	reader.replacesNode(n.A)
	near := reader.endpoints[n.A]
	reader.readsThrough(n.A, near)
	voters[0].listsOverrides(listed)

	agreed := n.A.Serve(t)
	voters[0].configures(through(n.A, agreed.URL))
	reader.readsThrough(n.A, agreed)
	voters[0].listsOverrides()

	reader.replacesNode(n.A)
	near = reader.endpoints[n.A]
	reader.warnsOf(api.TroubleConfigIgnored)
	reader.readsThrough(n.A, agreed)

	reader.follows(n.A).Override = true
	reader.writeConfig()
	reader.readsThrough(n.A, near)
	voters[0].listsOverrides(listed)
	waitFor(t, "all to be well", func() bool { return len(reader.status().Diagnosis) == 0 })
}

func TestSettings_TheLimitsActWithNoRestart(t *testing.T) {
	n, voters, _ := alikeWithAReader(t)
	v := voters[1]
	voters[0].configures(func(s *config.Settings) { s.AutoHalt.CascadeBlocks, s.AbandonAfter = 2, 5*time.Second })
	a, b := n.pair()
	v.shows("cross-unsafe", b)
	replace(a)
	waitFor(t, "the automatic halt", func() bool { return v.status().Halt != nil })
	v.endpoints[n.C].Hold(chaintest.Everything)
	waitFor(t, "the abandon", func() bool { return v.status().Chains[2].Abandoned })
}

func TestSettings_AChainWhoseNodesAreAllDeadIsMendedOneNodeAtATime(t *testing.T) {
	n := newNetwork(t)
	v := n.configure("validator-0")
	nodes := n.threeNodes(n.A, v)
	v.follows(n.A).Sequencer = ""
	v.start()
	for _, dead := range nodes {
		dead.Hold(chaintest.Everything)
	}
	for k := range 2 {
		v.endpoints[n.A] = n.A.Serve(t)
		v.configures(func(s *config.Settings) { s.Find(n.A.ID).Nodes[k] = v.endpoints[n.A].URL })
	}
	v.says(n.A.Add(hello).Message(0), "valid cross-unsafe")
}
