package intake

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// A read is getting on while it brings more than trickleBytes a second.
	trickleBytes = 8 << 10
	// But no block has endlessBytes.
	endlessBytes = 4 << 30
)

// limit counts the bytes of a read that has a time limit.
type limit struct {
	bytes atomic.Int64
	// outer, unless nil, is that of a longer piece of work, of which the read is a part.
	outer *limit
}

type limitKey struct{}

func limitOf(ctx context.Context) *limit {
	l, _ := ctx.Value(limitKey{}).(*limit)
	return l
}

func (l *limit) count(bytes int64) {
	for ; l != nil; l = l.outer {
		l.bytes.Add(bytes)
	}
}

// Within is the time limit of any read of a block: it fails on silence, and never on age. The context ends once a
// whole span has passed in which the replies that were opened with it have brought next to nothing.
//
// Call end with the read's error. If the time ran out, that becomes a [context.DeadlineExceeded].
func Within(ctx context.Context, span time.Duration) (_ context.Context, end func(*error)) {
	l := &limit{outer: limitOf(ctx)}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, limitKey{}, l))
	var await func(had int64) *time.Timer
	await = func(had int64) *time.Timer {
		return time.AfterFunc(span, func() {
			switch has := l.bytes.Load(); {
			case ctx.Err() != nil:
			case float64(has-had) > trickleBytes*span.Seconds() && has < endlessBytes:
				await(has)
			default:
				cancel(context.DeadlineExceeded)
			}
		})
	}
	first := await(0)
	return ctx, func(err *error) {
		first.Stop()
		if RanOut(ctx) && errors.Is(*err, context.Canceled) {
			*err = silence{*err}
		}
		cancel(nil)
	}
}

// Sending returns a body that is to be sent, whose bytes put off the limits that [Within] has set on ctx.
func Sending(ctx context.Context, body io.Reader) io.Reader {
	return new(Transfer).On(ctx, nil).Reader(body)
}

// RanOut reports whether a context has ended for want of time.
func RanOut(ctx context.Context) bool { return errors.Is(context.Cause(ctx), context.DeadlineExceeded) }

// silence is the error of a read that has run out of time. It is any kind of error that the read's own is, but for being canceled.
type silence struct{ err error }

func (s silence) Error() string {
	return strings.ReplaceAll(s.err.Error(), context.Canceled.Error(), context.DeadlineExceeded.Error())
}

func (s silence) Is(kind error) bool {
	return errors.Is(kind, context.DeadlineExceeded) || !errors.Is(kind, context.Canceled) && errors.Is(s.err, kind)
}
