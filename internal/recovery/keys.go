package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/rpc"
	"github.com/meridian-network/belay/internal/safety"
)

// A lost halt is covered by the restore's own. A lost revocation is not: that key could undo blocks as soon as the
// cluster is confirmed. Any saved log may lack one, even the archive's copy, as the store may have been down.

// MayKeepKeys refuses a confirmation while keys are in force, unless just those keys have one of some codes.
func MayKeepKeys(state *safety.State, codes []string) error {
	var keys loss
	for _, key := range state.Keys() {
		if key.Revoked == nil {
			keys = append(keys, fmt.Sprintf("%q, issued at %s", key.Name, stamp(key.Issued.At)))
		}
	}
	if len(keys) == 0 || slices.Contains(codes, keys.code()) {
		return nil
	}
	return rpc.Refused("a key that was revoked after the saved log would work again, and these are in force: %v. "+
		"Revoke any such key again with `belay keys revoke`. To keep all of these, add --give-up %s",
		strings.Join(keys, "; "), keys.code())
}

// revokeAgain ends each key that a lost state had revoked.
func revokeAgain(ctx context.Context, access *quorum.Access, ours, lost *safety.State) error {
	for _, key := range lost.Keys() {
		if _, inForce := ours.KeyInForce(key.Hash); inForce && key.Revoked != nil {
			record := &safety.RevokeKey{Hash: key.Hash, Act: quorum.Act(key.Revoked.By, key.Revoked.Reason)}
			if _, err := access.Change(ctx, record); err != nil {
				return err
			}
		}
	}
	return nil
}
