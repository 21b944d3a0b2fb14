package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/caller"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/safety"
)

// A lost halt is covered by the restore's own. A lost revocation is not: that key could undo blocks as soon as the
// cluster is confirmed. Any saved log may lack one, even the archive's copy, as the store may have been down.

// MayKeepKeys refuses a confirmation while keys are in force, or settings that may have been changed since, unless just
// those have one of some codes.
func MayKeepKeys(state *safety.State, settings, codes []string) error {
	var keys loss
	for _, key := range state.Keys() {
		if key.Revoked == nil {
			keys = append(keys, fmt.Sprintf("%q, issued at %s", key.Name, stamp(key.Issued.At)))
		}
	}
	if keys = append(keys, settings...); len(keys) == 0 || slices.Contains(codes, keys.code()) {
		return nil
	}
	return caller.Refused("a key, a credential or a node that was removed after the saved log would work again, and these "+
		"are in force: %v. Remove any such again, with `belay keys revoke`, `belay admins remove` or `belay nodes`. "+
		"To keep all of these, add --give-up %s", strings.Join(keys, "; "), keys.code())
}

// revokeAgain ends each key that a lost state had revoked.
func revokeAgain(ctx context.Context, access *quorum.Access, ours, lost *safety.State) error {
	var records []*safety.RevokeKey
	for _, key := range lost.Keys() {
		if _, inForce := ours.KeyInForce(key.Hash); inForce && key.Revoked != nil {
			records = append(records, &safety.RevokeKey{Hash: key.Hash, Act: quorum.Act(key.Revoked.By, key.Revoked.Reason)})
		}
	}
	for _, hash := range ours.ForgottenIn(lost) {
		records = append(records, &safety.RevokeKey{Hash: hash, Act: quorum.Act(api.Automatic, "a lost log may have revoked it long ago")})
	}
	for _, record := range records {
		if _, err := access.Change(ctx, record); err != nil {
			return err
		}
	}
	return nil
}
