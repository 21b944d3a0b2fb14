package operator

import (
	"context"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/settings"
)

// checkCredentials refuses a new voter that would let in somebody whom this one does not.
// Its folder is made from the cluster's first files, whose secret may have been stolen and rotated since.
func (o *Operator) checkCredentials(ctx context.Context, member api.Member) error {
	var theirs []api.Admin
	if err := o.Exchange.Ask(ctx, member.Peer, settings.AdminsPath, &theirs); err != nil {
		return caller.Refused("%s did not say which admin credentials it accepts; try again: %v", member.Name, err)
	}
	ours := o.Admins()
	isMain := func(a api.Admin) bool { return a.Name == api.MainAdmin }
	if slices.ContainsFunc(ours, isMain) && !slices.ContainsFunc(theirs, isMain) {
		return caller.Refused("%s has no admin secret, so it could not start as a voter. "+
			"Give it a voter's jwt.hex and takeover.hex, and restart it", member.Name)
	}
	for _, credential := range theirs {
		if !slices.Contains(ours, credential) {
			return caller.Refused("%s accepts the credential %.64q, with a secret or a role that %s does not. "+
				"Give it the voters' present `admins` and secrets, such as jwt.hex; it needs no restart",
				member.Name, credential.Name, o.Config.Name)
		}
	}
	return nil
}
