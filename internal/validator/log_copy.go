package validator

import (
	"context"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/logcopy"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/rpc/admit"
	"github.com/meridian-network/belay/internal/safety"
)

const (
	// storedCountsTimeout bounds a start's wait for a store that hangs.
	storedCountsTimeout = time.Second
	// storedRestoreTimeout bounds a confirmation's.
	storedRestoreTimeout = 3 * time.Second
)

// openLog opens the agreed log and, if there is an archive, prepares its copy there.
func (v *Validator) openLog(cfg raftlog.Config) (err error) {
	if v.config.Archive == nil {
		v.log, err = raftlog.Open(cfg)
		return err
	}
	store, err := logcopy.Open(v.config.Archive, v.config.Cluster)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), storedCountsTimeout)
	defer cancel()
	if cfg.Counted, err = store.Counts(ctx); err != nil {
		v.logger.Warn("starting without the archive's word on how far the notices had gone", "error", err)
	}
	if v.log, err = raftlog.Open(cfg); err != nil {
		store.Close()
		return err
	}
	v.logCopy = logcopy.NewWriter(store, v.log, v.copyOwner, v.logger)
	return nil
}

// copyOwner returns nil unless this validator is to copy the log.
func (v *Validator) copyOwner() *logcopy.Owner {
	snapshot := v.replica.Load()
	isCurrent := snapshot.Network() != nil && snapshot.Generation == v.log.Admission().Generation
	if !isCurrent || !v.votesIn(snapshot) || snapshot.Drill() {
		return nil
	}
	return &logcopy.Owner{
		Key: snapshot.Network().Key, Restore: snapshot.NoticeBase(), History: snapshot.Generation,
		Provisional: snapshot.Provisional(),
	}
}

// hurryCopy has a notice, a halt or a resume copied at once.
func (v *Validator) hurryCopy(before, after *safety.State) {
	sameHalts := len(after.Halts()) == len(before.Halts()) && len(after.HaltsInForce()) == len(before.HaltsInForce())
	if !sameHalts || after.LatestNotice() != before.LatestNotice() {
		v.logCopy.Hurry(raftlog.Count(after.NoticeRun()))
	}
}

// awaitCopy gives the archive a moment to take those, before they are told. No check waits for that, and no gate.
func (v *Validator) awaitCopy(ctx context.Context) {
	if v.logCopy.Pending() {
		defer admit.Pause(ctx).Resume()
		v.logCopy.Await(ctx)
	}
}

// storeRestore must succeed before a restored cluster is confirmed.
func (v *Validator) storeRestore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storedRestoreTimeout)
	defer cancel()
	if err := v.logCopy.TakeOver(ctx); err != nil {
		return &api.Error{Code: api.CodeRetry, Message: fmt.Sprintf(
			"the archive must hold the restored log first, or a later restore would miss this one: %v", err)}
	}
	return nil
}
