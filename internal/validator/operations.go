package validator

import (
	"context"
	"net/http"

	"github.com/meridian-network/belay/internal/rpc"
)

// serveOperations adds to the admin listener what changes or saves the cluster itself.
func (v *Validator) serveOperations(server *rpc.Server) {
	server.HandleAdmin("admin_addVoter", command(v.addVoter))
	server.HandleAdmin("admin_removeMember", command(v.removeMember))
	server.HandleAdmin("admin_revokeMember", command(v.revokeMember))
	server.HandleAdmin("admin_addChain", command(v.addChain))
	server.HandleAdmin("admin_finalizedTime", rpc.WithoutParams(v.finalizedTime))
	server.HandleAdmin("admin_lostChains", rpc.WithoutParams(v.listLostChains))
	v.serveKeys(server)
	server.MountAdmin("GET /backup", http.HandlerFunc(v.serveBackup))
}

// command makes a method that takes one parameter, and returns null.
func command[P any](run func(context.Context, P) error) rpc.Method {
	return func(ctx context.Context, params rpc.Params) (any, error) {
		var param P
		if err := params.Decode(1, &param); err != nil {
			return nil, err
		}
		return nil, run(ctx, param)
	}
}

func (v *Validator) serveBackup(w http.ResponseWriter, r *http.Request) {
	if _, err := v.read(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/gzip")
	index, err := v.log.Backup(r.Context(), w)
	if err != nil {
		v.logger.Warn("a backup failed", "error", err)
		panic(http.ErrAbortHandler) // so that what was sent is not taken for the whole
	}
	v.logger.Info("gave a backup", "index", index)
}
