// Package caller tells the code behind the front door who has called it, and for what act. The front door puts both in
// the call's context. Work that a validator starts for itself has no caller, and may do all that an admin may.
package caller

import (
	"context"
	"crypto/rand"
)

// Caller is whoever sent a call.
type Caller interface {
	// Keyless reports whether it has no key, and came by the public listener.
	Keyless() bool
	// Left reports whether it has hung up.
	Left(ctx context.Context) bool
	// Reauthorize fails if it is an admin whose credential has been revoked at the other voters.
	Reauthorize(ctx context.Context) error
	// MayRead reports whether it holds any admin credential that is in force.
	MayRead() bool
	// MaxOwnHalts returns how many halts it may have in force, or zero for any number.
	MaxOwnHalts() uint64
	// Credit returns whom its change is shown as made by. A named credential cannot pass for another.
	Credit(claimed string) string
	// Secret returns 128 bits that nobody else can guess, as text. A copy of a request whose token is for that one
	// request gets the same again, so a replay can be told from a new request.
	Secret(purpose string) string
	// Lasting returns an admin for work that goes on after its call. It never leaves, and is authorized while its credential lasts.
	Lasting() Caller
}

type callerKey struct{}

// With returns the context for a caller's call.
func With(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Of returns the caller of a context's call, or the validator itself.
func Of(ctx context.Context) Caller {
	if c, isCall := ctx.Value(callerKey{}).(Caller); isCall {
		return c
	}
	return itself{}
}

// Keyless asks the context's [Caller].
func Keyless(ctx context.Context) bool { return Of(ctx).Keyless() }

// Left reports whether nobody waits for a call's result any more.
func Left(ctx context.Context) bool { return ctx.Err() != nil || Of(ctx).Left(ctx) }

// Reauthorize asks the context's [Caller].
func Reauthorize(ctx context.Context) error { return Of(ctx).Reauthorize(ctx) }

// MayRead asks the context's [Caller].
func MayRead(ctx context.Context) bool { return Of(ctx).MayRead() }

// MaxOwnHalts asks the context's [Caller].
func MaxOwnHalts(ctx context.Context) uint64 { return Of(ctx).MaxOwnHalts() }

// Credit asks the context's [Caller].
func Credit(ctx context.Context, claimed string) string { return Of(ctx).Credit(claimed) }

// itself is the validator, at work that nobody called for.
type itself struct{}

func (itself) Keyless() bool                     { return false }
func (itself) Left(context.Context) bool         { return false }
func (itself) Reauthorize(context.Context) error { return nil }
func (itself) MayRead() bool                     { return true }
func (itself) MaxOwnHalts() uint64               { return 0 }
func (itself) Credit(claimed string) string      { return claimed }
func (itself) Secret(string) string              { return rand.Text() }
func (itself) Lasting() Caller                   { return itself{} }
