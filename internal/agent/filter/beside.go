package filter

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/time/rate"

	"github.com/meridian-network/belay/internal/agent/upstream"
)

const (
	// maxComparing bounds the comparisons that wait for Belay. Further checks are passed on, and not counted.
	maxComparing = 1 << 14
	// maxLoggedEntries bounds how much of an access list is logged.
	maxLoggedEntries = 16
)

// beside gives the pool another filter's answers, and counts those that Belay would not have given.
// The pool never waits for Belay.
type beside struct {
	filter *Filter
	other  *upstream.Client
	logger *slog.Logger
	// comparing has a token for each comparison under way.
	comparing        chan struct{}
	logging          rate.Sometimes
	stricter, looser atomic.Uint64
}

func newBeside(f *Filter, url string, logger *slog.Logger) *beside {
	return &beside{
		filter: f, other: upstream.New(url), logger: logger,
		comparing: make(chan struct{}, maxComparing), logging: rate.Sometimes{First: 100, Interval: time.Second},
	}
}

type (
	besideInterop struct {
		beside *beside
		// namespace is the one in which the pool calls. The other filter may serve no other.
		namespace string
	}
	besideAdmin struct{ beside *beside }
)

func (m besideAdmin) GetFailsafeEnabled(ctx context.Context) (json.RawMessage, error) {
	return m.beside.other.Pass(ctx, "admin_getFailsafeEnabled")
}

// CheckAccessList asks both at once, so that they judge nearly the same moment.
func (m besideInterop) CheckAccessList(
	ctx context.Context,
	entries []common.Hash,
	safety string,
	at json.RawMessage,
) error {
	b, theirs := m.beside, make(chan error, 1)
	select {
	case b.comparing <- struct{}{}:
		go func() {
			defer func() { <-b.comparing }()
			var parsed descriptor
			_ = json.Unmarshal(at, &parsed) // The check refuses what is missing.
			ours := b.filter.check(context.WithoutCancel(ctx), entries, safety, parsed)
			b.compare(entries, ours, <-theirs)
		}()
	default:
	}
	err := b.other.Call(ctx, nil, m.namespace+"_checkAccessList", entries, safety, at)
	theirs <- err
	return err
}

func (b *beside) compare(entries []common.Hash, ours, theirs error) {
	_, theyRefused := errors.AsType[rpc.Error](theirs) // A filter that is down has no opinion.
	switch {
	case ours != nil && theirs == nil:
		b.stricter.Add(1)
	case ours == nil && theyRefused:
		b.looser.Add(1)
	default:
		return
	}
	b.logging.Do(func() {
		b.logger.Warn("Belay and the other filter disagree", "belay", ours, "other", theirs,
			"entries", entries[:min(len(entries), maxLoggedEntries)])
	})
}
