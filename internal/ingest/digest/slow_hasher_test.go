package digest

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/bulk"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/peer"
	"github.com/meridian-network/belay/internal/raftlog"
)

// directMesh hands one validator's heartbeats straight to the others.
type directMesh struct {
	name     string
	handlers map[string]peer.Handler
}

func (m directMesh) Handle(_ peer.Channel, h peer.Handler) { m.handlers[m.name] = h }

func (m directMesh) Send(to string, _ peer.Channel, message []byte) {
	m.handlers[to].Receive(m.name, message)
}

// onlyOneHashes answers the orders for the validator at one address. Those for any other wait.
type onlyOneHashes string

func (addr onlyOneHashes) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != string(addr) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	reply, err := rlp.EncodeToBytes(&hashing{})
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(reply))}, err
}

func TestInABurstAHashingIsPassedOnOnceItsValidatorSaysThatItIsSlow(t *testing.T) {
	state, quiet := newWorld(t, 1, 2).state, slog.New(slog.DiscardHandler)
	synctest.Test(t, func(t *testing.T) {
		replica := cluster.NewReplica(nil, quiet, nil)
		replica.Store(&cluster.Snapshot{State: state})
		members := []raftlog.Member{{Name: "asker", Peer: "asker"}, {Name: "slow", Peer: "slow"}, {Name: "quick", Peer: "quick"}}
		handlers, health := map[string]peer.Handler{}, map[string]*cluster.Health{}
		for _, m := range members {
			health[m.Name] = cluster.NewHealth(cluster.HealthOptions{
				Name: m.Name, Members: func() []raftlog.Member { return members }, Replica: replica,
				Mesh: directMesh{m.Name, handlers}, Logger: quiet,
			})
		}
		go health["asker"].Run(t.Context())
		transport := &peer.Transport{Client: &http.Client{Transport: onlyOneHashes("quick")}}
		d := New(Options{Replica: replica, Health: health["asker"], Transport: transport, Logger: quiet}, http.NewServeMux())
		d.planner.effort.burst = true

		const slowAfter = 2 * time.Second
		time.AfterFunc(slowAfter, func() { health["slow"].SetSlow(true) })
		ctx, cancel := context.WithTimeout(t.Context(), slowAfter+time.Second)
		defer cancel()
		began, hashers := time.Now(), []hasher{{addr: "slow"}, {addr: "quick"}}
		k, err := d.firstToAgree(ctx, order{class: bulk.Awaited}, hashers, func(hashing) error { return nil })
		if took := time.Since(began); err != nil || k != 1 || took < slowAfter {
			t.Errorf("after %v, hasher %d has answered: %v", took, k, err)
		}
	})
}
