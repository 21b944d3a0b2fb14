package check

import (
	"sync"

	"github.com/meridian-network/belay/api"
)

// Event is something that checks wait for, such as a block's rise to a level. It happens once, and they are then
// decided again. That is only a hint, so no answer rests on it. The zero Event is ready for use.
type Event struct {
	// round is nil, unless the checks have yet to get their answer, and wait for nodes or for logs. They go on with it.
	round *Round
	// polls is set if they wait for nodes. overdue is set if they wait for a chain that is overdue. See overdue.go.
	polls, overdue bool

	mu       sync.Mutex
	happened bool
	// groups has one group from each queue in which checks wait for it.
	groups []*group
}

// isSure reports whether no other validator could do better than the retry with which a check waits for the event.
func (e *Event) isSure(reason api.Reason) bool { return e.overdue || !reason.Unsure() }

// Happen wakes the checks that wait, and any that come to wait later. It never waits itself.
func (e *Event) Happen() {
	e.mu.Lock()
	groups := e.groups
	e.happened, e.groups = true, nil
	e.mu.Unlock()
	for _, g := range groups {
		g.queue.wakeGroup(g)
	}
}

// Awaited reports whether any check waits for the event.
func (e *Event) Awaited() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.groups) > 0
}

func (e *Event) join(g *group) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.happened {
		g.queue.wakeGroup(g)
	} else {
		g.place, e.groups = len(e.groups), append(e.groups, g)
	}
}

func (e *Event) leave(g *group) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.happened {
		e.groups[len(e.groups)-1].place = g.place
		e.groups = swapOut(e.groups, g.place)
	}
}

// swapOut removes an element, by putting the last in its place.
func swapOut[T any](list []*T, place int) []*T {
	last := len(list) - 1
	list[place] = list[last]
	list[last] = nil
	return list[:last]
}
