package cluster

import (
	"net"
	"sync"
)

// links decides which way bytes may flow. Bytes that may not are held, and
// delivered when the link heals, so every partition ends in a burst of stale news.
type links struct {
	mu     sync.Mutex
	healed *sync.Cond
	cut    map[[2]string]bool
}

func newLinks() *links {
	l := &links{cut: map[[2]string]bool{}}
	l.healed = sync.NewCond(&l.mu)
	return l
}

// Cut holds all that one node sends to another. A chain's node is named by its address.
func (l *links) Cut(from, to string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut[[2]string{from, to}] = true
}

// Heal mends every link.
func (l *links) Heal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.cut)
	l.healed.Broadcast()
}

func (l *links) await(from, to string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.cut[[2]string{from, to}] {
		l.healed.Wait()
	}
}

// relay stands in, inside a validator's namespace, for an address of another node.
func (l *links) relay(from *Validator, to, address string, dial func(string) (net.Conn, error)) error {
	return from.namespace.do(func() error {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go func() {
					defer near.Close()
					l.await(from.Name, to)
					if far, err := dial(address); err == nil {
						go l.carry(far, near, to, from.Name)
						l.carry(near, far, from.Name, to)
					}
				}()
			}
		}()
		return nil
	})
}

func (l *links) carry(source, sink net.Conn, from, to string) {
	defer sink.Close()
	buffer := make([]byte, 16<<10)
	for {
		n, readErr := source.Read(buffer)
		l.await(from, to)
		if _, err := sink.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}
