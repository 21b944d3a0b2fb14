package stories

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
)

// restoredAfter makes an act beside a slow store, loses the only voter and the write that is under way, and restores it.
func restoredAfter(t *testing.T, act func(*node)) *node {
	v, backup := newNetwork(t).configure("validator-0"), filepath.Join(t.TempDir(), "backup")
	slow := slowWrites(t, 3*time.Second, v)
	v.start().halt("so that the copy has begun")
	v.saveBackup(backup)
	slow.Store(true)
	act(v)
	slow.Store(false)
	v.kill()
	v.mustRestore(backup, "")
	return v.start()
}

func (v *node) hasAct(method string) bool {
	return slices.ContainsFunc(v.acts(), func(a api.RecordedAct) bool { return a.Method == method && !a.Unfinished })
}

func TestRestore_AMembersAcknowledgedRevocationIsInASlowStore(t *testing.T) {
	v := restoredAfter(t, func(v *node) { must(t, v.admin.Call(t.Context(), nil, "admin_revokeMember", "a-reader")) })
	if !v.hasAct("admin_revokeMember") {
		t.Error("the revocation is lost")
	}
}

func TestRestore_ARepeatedChangeOfTheSettingsIsInASlowStore(t *testing.T) {
	const after = time.Hour
	v := restoredAfter(t, func(v *node) {
		edited := v.settings()
		edited.AbandonAfter = after
		ctx, leave := context.WithCancel(t.Context())
		left := make(chan struct{})
		go func() {
			defer close(left)
			_, _ = v.admin.ApplySettings(ctx, api.SettingsChange{YAML: string(edited.Marshal())})
		}()
		waitFor(t, "the change", func() bool { return v.settings().AbandonAfter == after })
		leave()
		<-left
		v.configures(func(s *config.Settings) { s.AbandonAfter = after })
	})
	if !v.hasAct("admin_applySettings") {
		t.Error("the change is lost")
	}
}
