package operator

import (
	"context"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/rpc"
)

// AdminsPath gives a peer the admin credentials that a validator's files list, with fingerprints in place of secrets.
const AdminsPath = "/admins"

// checkCredentials refuses a new voter that would let in somebody whom this one does not.
// Its folder is made from the cluster's first files, whose secret may have been stolen and rotated since.
func (o *Operator) checkCredentials(ctx context.Context, member api.Member) error {
	var theirs []api.Admin
	if err := o.Exchange.Ask(ctx, member.Peer, AdminsPath, &theirs); err != nil {
		return rpc.Refused("%s did not say which admin credentials it accepts; try again: %v", member.Name, err)
	}
	ours := o.Admins()
	isMain := func(a api.Admin) bool { return a.Name == api.MainAdmin }
	if slices.ContainsFunc(ours, isMain) && !slices.ContainsFunc(theirs, isMain) {
		return rpc.Refused("%s has no admin secret, so it could not start as a voter. "+
			"Give it a voter's jwt.hex and takeover.hex, and restart it", member.Name)
	}
	for _, credential := range theirs {
		if !slices.Contains(ours, credential) {
			return rpc.Refused("%s accepts the credential %.64q, with a secret or a role that %s does not. "+
				"Give it the voters' present `admins` and secrets, such as jwt.hex; it needs no restart",
				member.Name, credential.Name, o.Config.Name)
		}
	}
	return nil
}
