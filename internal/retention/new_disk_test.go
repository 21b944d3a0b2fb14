package retention

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/ingest"
	"github.com/meridian-network/belay/internal/raftlog"
)

// A new disk that called itself ready before its first heartbeat let the operator replace the disk that had a dead chain's only logs.
func TestANewDiskTakesNoSilenceOfItsPeersForTheirAbsence(t *testing.T) {
	self, voter, reader := raftlog.Member{Name: "self", Voter: true}, raftlog.Member{Name: "voter", Voter: true}, raftlog.Member{Name: "reader"}
	for name, c := range map[string]struct {
		members []raftlog.Member
		running time.Duration
		want    bool
	}{
		"a reader that has just started":            {[]raftlog.Member{{Name: "self"}, voter}, 0, true},
		"a voter whose peer is late with a beat":    {[]raftlog.Member{self, voter}, time.Hour, true},
		"the only voter, before it hears a reader":  {[]raftlog.Member{self, reader}, 0, true},
		"the only voter, whose reader is long dead": {[]raftlog.Member{self, reader}, time.Hour, false},
		"a validator on its own":                    {[]raftlog.Member{self}, 0, false},
	} {
		if got := expectsPeer("self", c.members, c.running); got != c.want {
			t.Errorf("%s: that it expects a peer is %v", name, got)
		}
	}
}

// The reader was paused, and has yet to hear of the blocks that have fallen.
func TestAReaderThatIsBehindTheAskerDoesNotSayWhatItHasCopied(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that it does not wait for the index
	k := &Keeper{Replica: cluster.NewReplica(nil, nil, nil), Sources: func() *ingest.Sources { return nil }}
	for index, behind := range map[string]bool{"0": false, "1": true} {
		reply := httptest.NewRecorder()
		k.ServeCopying(reply, httptest.NewRequestWithContext(ctx, http.MethodGet, CopyingPath+"?"+index, nil))
		if strings.Contains(reply.Body.String(), "catch up") != behind {
			t.Errorf("asked at index %s, it says %q", index, reply.Body)
		}
	}
}
