package validator

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
)

// serveOperations adds to the admin listener what changes or saves the cluster itself.
func (v *Validator) serveOperations(server *rpc.Server) {
	server.HandleAdmin("admin_addVoter", command(v.addVoter))
	server.HandleAdmin("admin_removeMember", command(v.removeMember))
	server.HandleAdmin("admin_revokeMember", command(v.revokeMember))
	server.HandleAdmin("admin_addChain", command(v.addChain))
	server.HandleAdmin("admin_finalizedTime", rpc.WithoutParams(v.finalizedTime))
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

// Restore makes a backup the log of a stopped cluster, which then comes up halted.
func Restore(ctx context.Context, cfg *config.Config, backup io.Reader, by string) error {
	return raftlog.Restore(ctx, logConfig(cfg), backup, haltAfterLoss(by, "restored from a backup"))
}

// PlanRecovery says what [Recover] may lose, and changes nothing.
func PlanRecovery(ctx context.Context, cfg *config.Config) (raftlog.Loss, error) {
	return raftlog.PlanRecovery(ctx, logConfig(cfg))
}

// Recover goes on from one stopped voter's log after most voters are lost. The cluster comes up halted.
func Recover(ctx context.Context, cfg *config.Config, by string) (raftlog.Loss, error) {
	return raftlog.Recover(ctx, logConfig(cfg), haltAfterLoss(by, "recovered from a lost majority"))
}

// haltAfterLoss stands in for any halt that the log has lost.
func haltAfterLoss(by, what string) []byte {
	return safety.Encode(&safety.Halt{Key: rand.Text(), Act: act(by, what+"; later halts and notices may be lost")})
}
