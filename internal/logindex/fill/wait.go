package fill

import (
	"sync"
	"time"
)

// MaxWait is how long a fetch is worth waiting for. One that has taken longer is not joined.
const MaxWait = time.Second

// Wait tells one check, or one block, when the fetches that it has caused are over. So it is decided again once, and
// not at each page that arrives for anyone. The zero Wait is ready to be given to [Asker.Awaiting].
type Wait struct {
	mu      sync.Mutex
	joined  bool
	pending int
	then    func()
	timer   *time.Timer
}

// Joined reports whether it has had a fetch to wait for. If not, it may be used again.
func (w *Wait) Joined() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.joined
}

// Then calls a function once: when every fetch has succeeded or failed, or at a deadline. The function must not block.
func (w *Wait) Then(deadline time.Time, call func()) {
	w.mu.Lock()
	w.pending++
	w.then, w.timer = call, time.AfterFunc(time.Until(deadline), w.end)
	w.mu.Unlock()
	w.leave()
}

// Join has the asker's wait last until leave is called. That is nil if it has no wait.
func (a Asker) Join() (leave func()) {
	if a.wait == nil {
		return nil
	}
	a.wait.join()
	return a.wait.leave
}

func (w *Wait) join() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.joined = true
	w.pending++
}

func (w *Wait) leave() {
	w.mu.Lock()
	w.pending--
	over := w.pending == 0 && w.then != nil
	w.mu.Unlock()
	if over {
		w.end()
	}
}

func (w *Wait) end() {
	w.mu.Lock()
	call := w.then
	w.then = nil
	w.timer.Stop()
	w.mu.Unlock()
	if call != nil {
		call()
	}
}
