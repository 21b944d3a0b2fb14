package safety_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/safety"
)

func TestDamagedCheckpointIsRefused(t *testing.T) {
	checkpoint := busyScript(t).state.Checkpoint()
	for k := range checkpoint {
		flipped := bytes.Clone(checkpoint)
		flipped[k] ^= 1 << ((k + 7) % 8)
		want := "damaged"
		if k == 0 {
			want = "version"
		}
		if _, err := safety.Restore(flipped); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("a flip in byte %d: got %v", k, err)
		}
		if _, err := safety.Restore(checkpoint[:k]); err == nil && k > 0 {
			t.Fatalf("the first %d bytes were taken for a checkpoint", k)
		}
	}
	for version := range checkpoint[0] {
		if _, err := safety.Restore(append([]byte{version}, checkpoint[1:]...)); err == nil {
			t.Errorf("it was taken for one of version %d", version)
		}
	}
	if state, err := safety.Restore(new(safety.State).Checkpoint()); err != nil || state.Network() != nil {
		t.Errorf("the zero state: %v", err)
	}
}
