package budget

import (
	"errors"
	"slices"
	"testing"
)

func TestGreedyPartiesLeaveRoomForTheNext(t *testing.T) {
	b := New(1024)
	var loans []*Loan
	var got []int64
	for range 4 {
		account := b.Open()
		// A party gains nothing by asking in several loans.
		first, second := account.Borrow(), account.Borrow()
		for first.Grow(1) == nil && second.Grow(1) == nil {
			continue
		}
		loans, got = append(loans, first, second), append(got, account.heldBytes)
	}
	if want := []int64{512, 256, 128, 64}; !slices.Equal(got, want) {
		t.Errorf("the parties got %v, and not %v", got, want)
	}
	if err := loans[0].Grow(-6); err != nil || b.HeldBytes() != 954 {
		t.Errorf("after giving back 6 of 960, %d are held: %v", b.HeldBytes(), err)
	}
	for _, loan := range loans {
		loan.Repay()
	}
	if err := loans[7].Grow(448); err != nil || b.HeldBytes() != 448 {
		t.Errorf("after all was repaid and the largest loan taken, %d are held: %v", b.HeldBytes(), err)
	}
	if err := loans[7].Grow(1); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a byte more gives %v", err)
	}
}
