// Package budget shares a fixed amount of memory among parties that don't trust each other.
//
// A party may hold no more than is left free. So one greedy party gets at most half, two
// get at most three quarters, and there is always some for a modest one. Switches share their packet
// buffers by this rule (Choudhury and Hahne's dynamic threshold).
//
// Nobody waits for memory, so nobody can deadlock: whoever is refused gives back what it has.
package budget

import (
	"errors"
	"fmt"
	"sync"
)

var (
	// ErrSpent means that a party has used up its share.
	ErrSpent = errors.New("its share of the memory is used up")
	// ErrTooLarge wraps it, and means that a loan would be refused however much were free. One
	// loan may have seven sixteenths, which leaves others a little to hold while it gets that far.
	ErrTooLarge = fmt.Errorf("%w, by one piece of work alone", ErrSpent)
)

// Budget is an amount of memory. It is safe for concurrent use, as are its accounts and loans.
type Budget struct {
	mu                    sync.Mutex
	limitBytes, heldBytes int64
	assuredBytes          int64
}

// New returns a budget of so many bytes.
func New(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// Assure lets each party hold so much, even beyond the limit. It is for parties whose number is bounded, and is called before any borrows.
func (b *Budget) Assure(bytes int64) { b.assuredBytes = bytes }

// HeldBytes returns how much is lent.
func (b *Budget) HeldBytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.heldBytes
}

// Account is what one party holds.
type Account struct {
	budget    *Budget
	group     *Group
	heldBytes int64
}

// Open returns an account for a new party. It needs no closing.
func (b *Budget) Open() *Account { return b.Group().Open() }

// Group is some parties that may be greedy together, such as one chain's nodes. Each must also leave free a third of
// what the others hold. So however many they are, they leave a quarter, and there is still some for each.
type Group struct {
	budget    *Budget
	heldBytes int64
}

// Group returns a new group.
func (b *Budget) Group() *Group { return &Group{budget: b} }

// Open returns an account for a new party in the group.
func (g *Group) Open() *Account { return &Account{budget: g.budget, group: g} }

// Loan is what one piece of work holds, on its party's account.
type Loan struct {
	account   *Account
	heldBytes int64
}

// Borrow returns an empty loan.
func (a *Account) Borrow() *Loan { return &Loan{account: a} }

// Grow adds to the loan, or else returns [ErrSpent]. A negative amount gives some back.
func (l *Loan) Grow(bytes int64) error {
	b := l.account.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.heldBytes+bytes > b.limitBytes/16*7 {
		return ErrTooLarge
	}
	reserved := (l.account.group.heldBytes - l.account.heldBytes) / 3
	if bytes > 0 && l.account.heldBytes+bytes > max(b.limitBytes-b.heldBytes-bytes-reserved, b.assuredBytes) {
		return ErrSpent
	}
	l.add(bytes)
	return nil
}

// Repay gives everything back. The loan may grow again.
func (l *Loan) Repay() {
	l.account.budget.mu.Lock()
	defer l.account.budget.mu.Unlock()
	l.add(-l.heldBytes)
}

func (l *Loan) add(bytes int64) {
	l.heldBytes += bytes
	l.account.heldBytes += bytes
	l.account.group.heldBytes += bytes
	l.account.budget.heldBytes += bytes
}
