package admit

import (
	"context"
	"sync"
	"time"
)

const (
	// lookupsEach is how many lookups an account may have under way.
	lookupsEach = 3
	// A lookup that has taken lookupPatience is waiting, and may do so for seconds if a node has hung. From then on
	// it counts only against the others of its source.
	lookupPatience = 200 * time.Millisecond
)

// Lookup runs a client's reads from a source, such as one chain's nodes, for which any comparable value may stand.
// Other goroutines do that work, between long waits, so it is timed in slots of its own. Lookup fails, with nothing
// read, if ctx ends first.
func Lookup(ctx context.Context, source any, read func()) error {
	t := Pause(ctx)
	defer t.Resume()
	account, _ := t.state()
	if account == nil {
		read()
		return nil
	}
	atSource := account.class.sources.join(source, account)
	defer account.class.sources.leave(source, account)
	queued := atSource.enter(ctx, false)
	if queued.IsZero() {
		return ctx.Err()
	}
	defer atSource.exit(queued)
	began := account.lookups.enter(ctx, false)
	if began.IsZero() {
		return ctx.Err()
	}
	exit := sync.OnceFunc(func() { account.lookups.exit(began) })
	defer exit()
	defer time.AfterFunc(lookupPatience, exit).Stop()
	read()
	return nil
}

// sources has slots for each source that a class's accounts are reading, or waiting for. The zero value is ready for use.
type sources struct {
	mu  sync.Mutex
	all map[any]*source
}

type source struct {
	slots   slots
	readers map[*Account]*reader
}

// reader is an account's place at a source, which it keeps while it has any lookups there.
type reader struct {
	place
	lookups int
}

func (all *sources) join(name any, account *Account) *place {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.all == nil {
		all.all = map[any]*source{}
	}
	s := all.all[name]
	if s == nil {
		s = &source{slots: slots{queue: queue{each: lookupsEach}}, readers: map[*Account]*reader{}}
		all.all[name] = s
	}
	if s.readers[account] == nil {
		s.readers[account] = &reader{place: place{slots: &s.slots}}
	}
	s.readers[account].lookups++
	return &s.readers[account].place
}

func (all *sources) leave(name any, account *Account) {
	all.mu.Lock()
	defer all.mu.Unlock()
	readers := all.all[name].readers
	if readers[account].lookups--; readers[account].lookups == 0 {
		delete(readers, account)
	}
	if len(readers) == 0 {
		delete(all.all, name)
	}
}
