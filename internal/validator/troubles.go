package validator

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// There is one list of troubles, and diagnose makes it. belay_status and belay_lastKnown give it to the commands and
// the console, the metric belay_trouble gives it to the alerts, and logTroubles writes its changes.

// diagnose adds all that is wrong to a status. The state is nil if the status has no chains.
func (v *Validator) diagnose(state *safety.State, status *api.Status) {
	timeline, now := v.timeline.Load().HeardSince(v.members()), time.Now()
	if state == nil {
		status.Diagnosis = timeline.OfValidators(now, v.ownTroubles())
		return
	}
	v.nameChains(status)
	timeline.Explain(now, status, v.presentTroubles(state, *status)...)
	status.Diagnosis = v.takeover.Diagnose(state, diagnosis.AskAboutRivals(state, status.Diagnosis))
	status.Summary = diagnosis.Summarize(*status)
}

// presentTroubles lists those that neither a status nor the timeline shows.
func (v *Validator) presentTroubles(state *safety.State, status api.Status) []api.Trouble {
	all := v.ownTroubles()
	for i, c := range status.Chains {
		if halt, messages := v.ignoredHalts.count(state, i); messages > 0 {
			all = append(all, diagnosis.IgnoresHalt(status, c.ChainID, halt, messages))
		}
	}
	for _, witness := range v.health.Witnesses() {
		for _, lie := range witness.Lies {
			all = append(all, diagnosis.Lie(status, witness.Name, lie.Chain, lie.Node))
		}
	}
	return all
}

// ownTroubles lists this validator's. They need no agreed state.
func (v *Validator) ownTroubles() (all []api.Trouble) {
	kind, problem := v.unready()
	if kind == api.TroubleSlowCommits { // The timeline names that one.
		kind, problem = "", ""
	}
	// Checks go on without a leader, but nothing more is agreed.
	if problem = cmp.Or(problem, v.log.Problem()); problem != "" {
		all = append(all, diagnosis.Unready(cmp.Or(kind, api.TroubleNoQuorum), problem))
	}
	if why := v.log.DiskProblem(); why != "" && kind != api.TroubleDiskFull { // It may be why there is no quorum.
		all = append(all, diagnosis.Unready(api.TroubleDiskFull, why))
	}
	for _, name := range v.health.PeersWithFailingDisks() {
		all = append(all, diagnosis.FailingDisk(name))
	}
	if v.logCopy.Writer.Failing() {
		all = append(all, diagnosis.LogCopyFailing)
	}
	return append(all, diagnosis.Certificate(time.Now(), v.transport.CertificateExpiry())...)
}

// logTroubles writes each trouble that has begun or ended between two statuses.
func (v *Validator) logTroubles(ctx context.Context, before, after api.Status) {
	begun, ended := diagnosis.Changes(before.Diagnosis, after.Diagnosis)
	for _, t := range ended {
		v.loggerFor(before, t).Info("a trouble has ended", "lasted", time.Since(t.Since).Round(time.Second).String())
	}
	for _, t := range begun {
		level := slog.LevelError
		if t.Warning || t.Kind == api.TroubleHalted {
			level = slog.LevelWarn
		}
		v.loggerFor(after, t).Log(ctx, level, "a trouble has begun", "text", t.Text, "advice", t.Advice)
	}
}

func (v *Validator) loggerFor(status api.Status, t api.Trouble) *slog.Logger {
	logger := v.logger.With("kind", string(t.Kind))
	if t.ChainID != (message.ChainID{}) {
		logger = logger.With("chain", status.Label(t.ChainID))
	}
	if t.Name != "" {
		logger = logger.With("name", t.Name)
	}
	if t.Halt != 0 {
		logger = logger.With("halt", uint64(t.Halt))
	}
	return logger
}
