package holdback

import (
	"log/slog"
	"os"
	"testing"
	"time"
)

// That release's agent had given the batcher block 5. The file is never regenerated.
func TestAReleasesHeightOpens(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/659892ff")); err != nil {
		t.Fatal(err)
	}
	r, err := openReleased(dir, slog.New(slog.DiscardHandler), time.Now)
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	if got := r.height.Load(); got != 5 {
		t.Errorf("got %d", got)
	}
}
