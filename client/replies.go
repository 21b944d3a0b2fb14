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

// soundingTakes is how long a validator has to show that it is not paused.
const soundingTakes = 100 * time.Millisecond

// mayYetAnswer tells a slow validator from a paused one, by a call that takes no work. One that has answered nothing
// since the last such call is not waited for.
func (c *Client) mayYetAnswer(v *validator) bool {
	sounded, heard := v.soundedAt.Load(), v.heardAt.Load()
	if sounded != nil && time.Since(*sounded) < soundingTakes {
		return true
	}
	if sounded != nil && (heard == nil || heard.Before(*sounded)) {
		return false
	}
	if v.soundedAt.CompareAndSwap(sounded, new(time.Now())) {
		c.spawn(func() {
			body, _ := encodeRequest("belay_node") // It has nothing that could fail.
			if v.call(min(c.options.Timeout, defaultTimeout), body).err == nil {
				v.heardAt.Store(new(time.Now()))
			}
		})
	}
	return true
}
