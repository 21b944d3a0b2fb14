package client

import "time"

// slowReplyCounts is how long a slow reply shows what the next may take. Quick ones between may be of another kind.
const slowReplyCounts = 2 * time.Second

type timedReply struct {
	took time.Duration
	at   time.Time
}

func (v *validator) noteReply(took time.Duration) {
	now := time.Now()
	v.heardAt.Store(&now)
	if v.lastTook.Store(int64(took)); 4*took >= 3*v.mayNeed() {
		v.slowest.Store(&timedReply{took, now})
	}
}

// mayNeed returns how long the validator's next reply may well take.
func (v *validator) mayNeed() time.Duration {
	took := time.Duration(v.lastTook.Load())
	if slow := v.slowest.Load(); slow != nil && time.Since(slow.at) < slowReplyCounts {
		return max(took, slow.took)
	}
	return took
}

// answeringFor is how long a reply shows that a validator is not paused.
const answeringFor = 100 * time.Millisecond

func (v *validator) answering() bool {
	heard := v.heardAt.Load()
	return heard != nil && time.Since(*heard) < answeringFor
}
