package rpc

import (
	"context"
	"net/http"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Operations is what changes, describes or saves the cluster itself. Its errors go out as a [Backend]'s do.
type Operations interface {
	Invite(ctx context.Context, request api.InviteRequest) (api.Invitation, error)
	AddVoter(ctx context.Context, request api.VoterRequest) error
	RemoveMember(ctx context.Context, name string) error
	RemoveLostMember(ctx context.Context, name string) error
	RevokeMember(ctx context.Context, name string) error
	SkipVoters(ctx context.Context, names []string) error
	Found(ctx context.Context) (any, error)

	AddChain(ctx context.Context, request api.ChainRequest) error
	ListChains(ctx context.Context) ([]api.ChainName, error)
	ListLostChains(ctx context.Context) ([]api.AnchoredChain, error)
	FinalizedTime(ctx context.Context) (hexutil.Uint64, error)

	ShowSettings(ctx context.Context) (api.Settings, error)
	ApplySettings(ctx context.Context, change api.SettingsChange) (api.SettingsOutcome, error)

	IssueKey(ctx context.Context, request api.KeyRequest) (api.IssuedKey, error)
	Keys(ctx context.Context) ([]api.Key, error)
	RevokeKey(ctx context.Context, request api.KeyRequest) error

	RebuildRecord(ctx context.Context, chain message.ChainID) (api.RebuildRecord, error)
	SetRebuildRecord(ctx context.Context, change api.RebuildRecordChange) error

	Acts(ctx context.Context, before uint64) ([]api.RecordedAct, error)
	ServeBackup(w http.ResponseWriter, r *http.Request)
}

// HandleOperations adds their methods, and the backup's page.
func (s *Server) HandleOperations(o Operations) {
	s.HandleAdmin("admin_invite", func(ctx context.Context, params Params) (any, error) {
		var request api.InviteRequest
		if err := params.Decode(1, &request, new(api.Attribution)); err != nil {
			return nil, err
		}
		return o.Invite(ctx, request)
	})
	s.HandleAdmin("admin_addVoter", command(o.AddVoter))
	s.HandleAdmin("admin_removeMember", command(o.RemoveMember))
	s.HandleAdmin("admin_removeLostMember", command(o.RemoveLostMember))
	s.HandleAdmin("admin_revokeMember", command(o.RevokeMember))
	s.HandleAdmin("admin_skipVoters", command(o.SkipVoters))
	s.HandleAdmin("admin_found", WithoutParams(o.Found))

	s.HandleAdmin("admin_addChain", command(o.AddChain))
	s.Handle("belay_chains", WithoutParams(o.ListChains))
	s.HandleAdmin("admin_lostChains", WithoutParams(o.ListLostChains))
	s.HandleAdmin("admin_finalizedTime", WithoutParams(o.FinalizedTime))

	s.HandleAdmin("admin_settings", WithoutParams(o.ShowSettings))
	s.HandleAdmin("admin_applySettings", WithParam(o.ApplySettings))

	s.HandleAdmin("admin_issueKey", WithParam(o.IssueKey))
	s.HandleAdmin("admin_keys", WithoutParams(o.Keys))
	s.HandleAdmin("admin_revokeKey", command(o.RevokeKey))

	s.Handle("belay_rebuildRecord", WithParam(o.RebuildRecord))
	s.handleRebuildRecordChanges(o.SetRebuildRecord)

	s.Handle("belay_acts", func(ctx context.Context, params Params) (any, error) {
		var before hexutil.Uint64
		if err := params.Decode(0, &before); err != nil {
			return nil, err
		}
		return o.Acts(ctx, uint64(before))
	})
	s.MountAdmin("GET /backup", http.HandlerFunc(o.ServeBackup))
}

// command makes a method that takes one parameter, and returns null. The record of acts reads any second one.
func command[P any](run func(context.Context, P) error) Method {
	return func(ctx context.Context, params Params) (any, error) {
		var param P
		if err := params.Decode(1, &param, new(api.Attribution)); err != nil {
			return nil, err
		}
		return nil, run(ctx, param)
	}
}
