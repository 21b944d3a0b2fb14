package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/peer"
)

const (
	// A peer has briefTimeout to answer, or livePeerTimeout for as long as its heartbeats come.
	briefTimeout, livePeerTimeout = 500 * time.Millisecond, 4 * time.Second
	// alivePace is how often those are looked at meanwhile.
	alivePace         = 50 * time.Millisecond
	maxPeerReplyBytes = 64 << 20
)

// ErrPeerGone is for a peer that gave no answer, and sends no heartbeats. It may be dead, and must hold nothing up.
// One that is alive and has not answered has not agreed to anything.
var ErrPeerGone = errors.New("the peer sends no heartbeats")

// Asker asks other validators questions.
type Asker struct {
	Health    *Health
	Transport *peer.Transport
}

func (a Asker) alive(peer string) bool { return slices.Contains(a.Health.Peers(), peer) }

// Ask reads the JSON that a peer serves at a path.
func (a Asker) Ask(ctx context.Context, peer, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, livePeerTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for ok := sleep.For(ctx, briefTimeout); ok && a.alive(peer); {
			ok = sleep.For(ctx, alivePace)
		}
	}()
	err := a.getJSON(ctx, a.Transport.URL(peer, path), into)
	if err != nil && !a.alive(peer) {
		return ErrPeerGone
	}
	return err
}

func (a Asker) getJSON(ctx context.Context, url string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	reply, err := a.Transport.Client.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the peer says %s", reply.Status)
	}
	return json.NewDecoder(io.LimitReader(reply.Body, maxPeerReplyBytes)).Decode(into)
}
