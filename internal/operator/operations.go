package operator

import (
	"context"
	"net/http"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
)

// ListChains names the chains.
func (o *Operator) ListChains(context.Context) ([]api.ChainName, error) { return o.ChainNames(), nil }

// ServeBackup streams a backup.
func (o *Operator) ServeBackup(w http.ResponseWriter, r *http.Request) {
	if _, err := o.Quorum.Read(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if err := caller.Reauthorize(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	w.Header().Set("Content-Type", "application/gzip")
	index, err := o.Log.Backup(r.Context(), w)
	if err == nil {
		err = o.BackupUndone(w)
	}
	if err != nil {
		o.Logger.Warn("a backup failed", "error", err)
		panic(http.ErrAbortHandler) // so that what was sent is not taken for the whole
	}
	// A restore of this backup will look for a copy. The backup is sound without one.
	ctx, cancel := context.WithTimeout(r.Context(), quorum.ChangeTimeout)
	defer cancel()
	_ = o.LogCopy.Writer.AwaitStored(ctx, index)
	o.Logger.Info("gave a backup", "index", index)
}
