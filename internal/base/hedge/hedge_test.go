package hedge

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// place answers after some seconds. It may first ask for more or less patience.
type place struct {
	takes time.Duration
	fails bool
	asks  *time.Duration
}

func TestFirst(t *testing.T) {
	const patience, never = 10, 1000
	for name, test := range map[string]struct {
		places []place
		want   string
	}{
		"the first is quick":              {[]place{{takes: 1}, {}}, "0 after 1s, of 1 asked"},
		"a failure costs no patience":     {[]place{{takes: 1, fails: true}, {takes: 1}}, "1 after 2s, of 2 asked"},
		"silence costs patience":          {[]place{{takes: never}, {takes: never}, {takes: 1}}, "2 after 21s, of 3 asked"},
		"a slow one may still win":        {[]place{{takes: 15}, {takes: 1, fails: true}}, "0 after 15s, of 2 asked"},
		"an older failure hurries nobody": {[]place{{takes: 11, fails: true}, {takes: 5}, {}}, "1 after 15s, of 2 asked"},
		"progress earns patience":         {[]place{{takes: 15, asks: new(20 * time.Second)}, {}}, "0 after 15s, of 1 asked"},
		"doubt ends it":                   {[]place{{takes: 5, asks: new(time.Duration(0))}, {takes: 1}}, "1 after 1s, of 2 asked"},
		"all fail":                        {[]place{{takes: 20, fails: true}, {fails: true}}, "no 0\nno 1 after 20s, of 2 asked"},
		"the caller gives up":             {[]place{{takes: never, asks: new(time.Hour)}, {}}, "context deadline exceeded after 1m0s, of 1 asked"},
		"nowhere":                         {nil, "there is nowhere to ask after 0s, of 0 asked"},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			var asked, returned atomic.Int32
			winner, err := First(ctx, len(test.places), patience*time.Second, func(ctx context.Context, k int, wait func(time.Duration)) (any, error) {
				asked.Add(1)
				defer returned.Add(1)
				return k, test.places[k].answer(ctx, k, wait)
			})
			if err != nil {
				winner = err
			}
			if got := fmt.Sprintf("%v after %v, of %d asked", winner, time.Since(began), asked.Load()); got != test.want {
				t.Errorf("%s: %s, and not %s", name, got, test.want)
			}
			if returned.Load() != asked.Load() {
				t.Errorf("%s: an attempt outlives the call", name)
			}
		})
	}
}

func (p place) answer(ctx context.Context, k int, wait func(time.Duration)) error {
	if p.asks != nil {
		wait(*p.asks)
	}
	select {
	case <-time.After(p.takes * time.Second):
	case <-ctx.Done():
		return ctx.Err()
	}
	if p.fails {
		return fmt.Errorf("no %d", k)
	}
	return nil
}

func TestAGuardHoldsBackOnlyTheRaceOfALateAttempt(t *testing.T) {
	const patience, allowedFrom = time.Second, 5 * time.Second
	for name, test := range map[string]struct {
		first place
		want  time.Duration
	}{
		"silent":   {place{takes: 100}, allowedFrom},
		"late":     {place{takes: 100, asks: new(-time.Second)}, allowedFrom},
		"doubtful": {place{takes: 100, asks: new(time.Duration(0))}, 0},
		"failed":   {place{takes: 2, fails: true}, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, places := time.Now(), []place{test.first, {}}
			mayRace := func() bool { return time.Since(began) >= allowedFrom }
			_, err := Guarded(t.Context(), 2, patience, mayRace, func(ctx context.Context, k int, wait func(time.Duration)) (int, error) {
				return k, places[k].answer(ctx, k, wait)
			})
			if took := time.Since(began); err != nil || took != test.want {
				t.Errorf("%s: it gave %v after %v", name, err, took)
			}
		})
	}
}
