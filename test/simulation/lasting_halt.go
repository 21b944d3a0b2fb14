package main

import (
	"context"
	"slices"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/simulation/sched"
)

// Other halts are resumed within a second, and so meet few faults and no restore. This one is never resumed. Its route
// is one that only the seeds with routes ask about, so they have none.
const lastingReason = "for good"

func isLasting(halt api.Halt) bool { return halt.Reason == lastingReason }

func (w *world) drawLastingHalt() {
	if w.hasRoutes() || w.seed%2 == 0 {
		return
	}
	request := api.HaltRequest{Reason: lastingReason, Key: lastingReason, From: w.chains[0].id, To: w.chains[1].id}
	sched.At(w.between(0, w.storm.lasts/2), func() {
		w.insist(func(m *machine) error {
			_, err := m.validator.Halt(context.Background(), request)
			return err
		}, func() { w.judge.lastingSince = now() })
	})
}

// judgeLastingHalt holds that a status has that halt, through every fault and any restore of a later backup.
func (m *machine) judgeLastingHalt(status api.Status, sent time.Duration) {
	switch since := m.judge.lastingSince; {
	case since == 0 || sent <= since:
	case !slices.ContainsFunc(status.Halts, isLasting):
		m.violate("durability", "a halt is gone that nobody resumed", "%s, asked at %.4f", m.name, sent.Seconds())
	case m.restoration.count > 0:
		m.count("path: a status has a halt from before a restore")
	}
}
