package stories

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// A link to itself cannot be opened, even by root, and is not absent either.
func TestAccess_ASecretThatCannotBeReadIsNotRevoked(t *testing.T) {
	eachCase(t, []string{"as they run", "as they start"}, func(t *testing.T, when string) {
		voters, folder := newNetwork(t).found(3), t.TempDir()
		secret, link, next := filepath.Join(folder, "secret"), filepath.Join(folder, "link"), filepath.Join(folder, "next")
		pointAt := func(target string) {
			must(t, os.Symlink(target, next))
			must(t, os.Rename(next, link))
		}
		must(t, os.WriteFile(secret, []byte(onCallSecret), 0o600))
		pointAt(secret)
		for _, v := range voters {
			v.config.Admins = []config.Admin{{Name: "on-call", Role: api.RoleHalt, SecretFile: link}}
		}
		start(voters...)
		time.Sleep(5 * time.Second) // They compare their files every 2 s.
		if when == "as they start" {
			whileDown(voters, func() { pointAt(link) })
		} else {
			pointAt(link)
		}
		for _, v := range voters {
			v.warnsOf(api.TroubleCredential)
		}
		time.Sleep(10 * time.Second)
		if when == "as they run" && !voters[0].letsIn(onCallSecret) {
			t.Error("it is refused while its file cannot be read")
		}

		pointAt(secret)
		for _, v := range voters {
			waitFor(t, "the credential to work", func() bool { return v.letsIn(onCallSecret) })
		}
		must(t, os.Remove(secret))
		for _, v := range voters {
			waitFor(t, "the revocation of a deleted secret", func() bool { return !v.letsIn(onCallSecret) })
		}
	})
}
