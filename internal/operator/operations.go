package operator

import (
	"context"
	"net/http"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/rpc"
)

// ServeOperations adds to the admin listener what changes or saves the cluster itself.
func (o *Operator) ServeOperations(server *rpc.Server) {
	server.HandleAdmin("admin_addVoter", command(o.addVoter))
	server.HandleAdmin("admin_removeMember", command(o.removeMember))
	server.HandleAdmin("admin_removeLostMember", command(o.removeLostMember))
	server.HandleAdmin("admin_revokeMember", command(o.revokeMember))
	server.HandleAdmin("admin_skipVoters", command(o.skipVoters))
	server.HandleAdmin("admin_addChain", command(o.addChain))
	server.HandleAdmin("admin_finalizedTime", rpc.WithoutParams(o.finalizedTime))
	server.HandleAdmin("admin_lostChains", rpc.WithoutParams(o.listLostChains))
	server.HandleAdmin("admin_found", rpc.WithoutParams(o.found))
	server.Handle("belay_chains", rpc.WithoutParams(o.listChains))
	server.Handle("belay_acts", o.listActs)
	o.serveKeys(server)
	server.MountAdmin("GET /backup", http.HandlerFunc(o.serveBackup))
}

func (o *Operator) listChains(context.Context) ([]api.ChainName, error) { return o.ChainNames(), nil }

// command makes a method that takes one parameter, and returns null. The record of acts reads any second one.
func command[P any](run func(context.Context, P) error) rpc.Method {
	return func(ctx context.Context, params rpc.Params) (any, error) {
		var param P
		if err := params.Decode(1, &param, new(api.Attribution)); err != nil {
			return nil, err
		}
		return nil, run(ctx, param)
	}
}

func (o *Operator) serveBackup(w http.ResponseWriter, r *http.Request) {
	if _, err := o.Quorum.Read(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if err := rpc.Reauthorize(r.Context()); err != nil {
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
