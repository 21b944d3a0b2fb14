package young

import (
	"cmp"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// lines has each sender's kept transactions in the order of their nonces, in which the node must get them. A pool
// takes one that comes before its turn, but then silently drops all but a few dozen of those.
type lines struct {
	mu       sync.Mutex
	bySender map[common.Address][]place
}

// turn says whose a transaction is, and which of theirs.
type turn struct {
	sender common.Address
	nonce  uint64
}

// place is shared by the kept transactions of one nonce.
type place struct {
	nonce uint64
	// left is closed when the place is given up.
	left chan struct{}
	// holders counts the transactions.
	holders int
}

func (l *lines) find(t turn) (k int, found bool) {
	return slices.BinarySearchFunc(l.bySender[t.sender], t.nonce, func(p place, nonce uint64) int { return cmp.Compare(p.nonce, nonce) })
}

// join takes a place, until leave is called.
func (l *lines) join(t turn) (leave func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySender == nil {
		l.bySender = map[common.Address][]place{}
	}
	k, found := l.find(t)
	if !found {
		l.bySender[t.sender] = slices.Insert(l.bySender[t.sender], k, place{nonce: t.nonce, left: make(chan struct{})})
	}
	own := &l.bySender[t.sender][k]
	own.holders++
	left := own.left
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if k, found := l.find(t); found && l.bySender[t.sender][k].left == left {
			if l.bySender[t.sender][k].holders--; l.bySender[t.sender][k].holders == 0 {
				l.remove(t.sender, k)
			}
		}
	}
}

// filled says that the node has a transaction with that nonce. No later one need wait for another with the same.
func (l *lines) filled(t turn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if k, found := l.find(t); found {
		l.remove(t.sender, k)
	}
}

func (l *lines) remove(sender common.Address, k int) {
	close(l.bySender[sender][k].left)
	if l.bySender[sender] = slices.Delete(l.bySender[sender], k, k+1); len(l.bySender[sender]) == 0 {
		delete(l.bySender, sender)
	}
}

// ahead returns nil if no lower nonce is kept. Otherwise the channel is closed when the nearest one has left.
func (l *lines) ahead(t turn) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if k, _ := l.find(t); k > 0 {
		return l.bySender[t.sender][k-1].left
	}
	return nil
}
