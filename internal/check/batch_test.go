package check

import "testing"

func TestABatchHasRoomAndStaysWithinWhatItBorrowed(t *testing.T) {
	sizes := []int{1, 2, 3, 64, 65, 1024, 2048, 2049}
	for range 2 { // The second time, they come from the pools.
		for _, questions := range sizes {
			for _, claims := range append(sizes, 0) {
				b := NewBatch(nil, questions, claims)
				if len(b.Questions)+len(b.Claims) > 0 || cap(b.Questions) < questions || cap(b.Claims) < claims {
					t.Errorf("there is no room for %d questions and %d claims", questions, claims)
				}
				if borrowed := 2 * bytesFor(questions, claims); b.Bytes() > borrowed {
					t.Errorf("%d questions and %d claims take %d bytes, and borrow %d", questions, claims, b.Bytes(), borrowed)
				}
				b.Questions, b.Claims = b.Questions[:questions], b.Claims[:claims]
				b.Free()
			}
		}
	}
}
