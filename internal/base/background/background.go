// Package background runs a part that must outlast others, and so cannot share their context.
package background

import "context"

// Start calls run in a goroutine. stop ends its context, and waits for it. It may be called more than once.
func Start(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		run(ctx)
	}()
	return func() {
		cancel()
		<-ended
	}
}
