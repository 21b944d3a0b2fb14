package rpc

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/admit"
	"github.com/meridian-network/belay/internal/caller"
)

// exchangeOf finds the exchange in a method's context, where it is the [caller.Caller].
func exchangeOf(ctx context.Context) *exchange { return caller.Of(ctx).(*exchange) }

// keyed reports whether the caller has a key, or has passed the admin listener's guard.
func (x *exchange) keyed() bool { return x.account == nil || x.key != nil }

func (x *exchange) Keyless() bool { return !x.keyed() }

// Left asks the socket of an admin's call. net/http ends the context too, but in another goroutine, which a quick
// method may outrun.
func (x *exchange) Left(ctx context.Context) bool {
	conn, admin := ctx.Value(connKey{}).(*admit.Conn)
	return admin && conn.HungUp()
}

func (x *exchange) Reauthorize(ctx context.Context) error {
	proof, isRevoked := x.caller.proof, x.server.isRevoked
	if proof != nil && isRevoked != nil && isRevoked(ctx, proof.Credential, x.adminCallAt) {
		return unauthorized("the credential %s has been changed or removed, or most voters lack it", proof.Name)
	}
	return nil
}

func (x *exchange) MayRead() bool {
	return x.caller.proof != nil && x.server.authorize(x.caller.proof, "admin_admins") == nil
}

func (x *exchange) MaxOwnHalts() uint64 {
	if x.caller.proof.Role.Includes(api.RoleOperate) {
		return 0
	}
	return maxOwnHalts
}

func (x *exchange) Credit(claimed string) string {
	if x.caller.proof.Name == api.MainAdmin {
		return cmp.Or(claimed, x.caller.admin)
	}
	return creditTo(x.caller.proof.Name, claimed)
}

func creditTo(credential, claimed string) string {
	if claimed == "" {
		return credential
	}
	return fmt.Sprintf("%s (%s)", credential, claimed)
}

func (x *exchange) Secret(purpose string) string {
	proof := x.caller.proof
	if proof == nil || proof.signed == "" {
		return rand.Text()
	}
	sum := hmac.New(sha256.New, proof.Secret[:])
	fmt.Fprintf(sum, "secret for %q by %s", purpose, proof.signed) // With its spaces, this is the text of no token.
	return base32.StdEncoding.EncodeToString(sum.Sum(nil))[:26]    // as long as the random text
}

func (x *exchange) Lasting() caller.Caller {
	kept := &exchange{server: x.server}
	kept.caller.proof, kept.caller.admin = x.caller.proof, x.caller.admin
	return lasting{kept}
}

// lasting is an admin whose call has ended.
type lasting struct{ *exchange }

func (lasting) Left(context.Context) bool { return false }

func (l lasting) Reauthorize(ctx context.Context) error {
	if refusal := l.server.authorize(l.caller.proof, "admin_addVoter"); refusal != nil {
		return unauthorized("the credential %s has been changed or removed", l.caller.proof.Name)
	}
	now := &exchange{server: l.server, caller: l.caller, adminCallAt: time.Now()}
	return now.Reauthorize(ctx)
}
