package stories

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// hasAdmins demands that these are the agreed credentials, beside the admin secret.
func (v *node) hasAdmins(want ...string) {
	v.t.Helper()
	var got []string
	for _, admin := range v.settings().Admins {
		if admin.Name != api.MainAdmin {
			got = append(got, admin.Name)
		}
	}
	if !slices.Equal(got, want) {
		v.t.Errorf("the credentials are %q, and should be %q", got, want)
	}
}

func TestSettings_ARestoreWithoutTheTakeoverSecretErasesNone(t *testing.T) {
	eachCase(t, []string{"missing", "wrong"}, func(t *testing.T, secret string) {
		n, v := alone(t)
		backup := filepath.Join(t.TempDir(), "backup")
		v.configures(withAdmin("on-call", api.RoleHalt, onCallSecret))
		v.saveBackup(backup)
		v.stop()
		heir := n.elsewhere().withAnotherSecret()
		if secret == "missing" {
			must(t, os.Remove(heir.takeoverFile()))
		}
		heir.restoreIsRefused(backup, "lacks the cluster's takeover secret")
	})
}

// The backup has nothing that the files lack, so the restore goes ahead.
func TestSettings_ARestoreWithoutTheTakeoverSecretLocksNone(t *testing.T) {
	_, v := alone(t)
	backup, aside := filepath.Join(t.TempDir(), "backup"), v.takeoverFile()+".aside"
	waitFor(t, "the cluster to have its key, and so to look for the version that these lack", func() bool {
		return strings.Contains(fmt.Sprint(v.apply(new(config.Settings))), "version")
	})
	v.saveBackup(backup)
	v.stop()
	must(t, os.Rename(v.takeoverFile(), aside))
	v.withAnotherSecret().takeOver(backup)
	must(t, os.Rename(aside, v.takeoverFile()))
	v.start().configures(withAdmin("on-call", api.RoleHalt, onCallSecret))
	v.hasAdmins("on-call")
}

// The backup is from before the change, and the restoring voter remembers nothing. The others' memories have the old secret.
func TestSettings_ANewTakeoverSecretDropsNoLimitThatAVoterRemembers(t *testing.T) {
	_, voters, reader := alikeWithAReader(t)
	reader.stop()
	v, backup := voters[0], filepath.Join(t.TempDir(), "backup")
	v.settings()
	v.saveBackup(backup)
	v.configures(func(s *config.Settings) { s.AutoHalt.CascadeBlocks = 2 })
	for _, voter := range voters {
		voter.settings()
	}
	for _, voter := range voters {
		voter.stop()
		must(t, os.RemoveAll(voter.config.DataDir))
		voter.withAnotherSecret()
	}
	v.forgetsSettings()
	v.replaceSecret(backup)
	launchAll(voters...)
	waitFor(t, "the limit", func() bool { return v.settings().AutoHalt.CascadeBlocks == 2 })
	waitFor(t, "the confirmation to ask about the nodes", func() bool {
		err := v.vouch(votersStopped)
		if err == nil {
			t.Fatal("nobody is told that a change of nodes may be lost")
		}
		return strings.Contains(err.Error(), "belay config get")
	})
}

func TestSettings_NoneOfADrillComesIntoARealRestoreOnItsMachine(t *testing.T) {
	n, v := alone(t)
	backup := filepath.Join(t.TempDir(), "backup")
	v.configures(withAdmin("on-call", api.RoleHalt, onCallSecret))
	v.saveBackup(backup)
	v.stop()

	standby := n.elsewhere()
	standby.takeOver(backup, drillVariable+"=1")
	standby.start().confirm()
	standby.configures(func(s *config.Settings) {
		withoutAdmin("on-call")(s)
		withAdmin("trainee", api.RoleAdmin, nextSecret)(s)
	})
	standby.hasAdmins("trainee")
	standby.stop()

	standby.takeOver(backup)
	standby.start().hasAdmins("on-call")
}
