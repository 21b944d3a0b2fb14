package verdict

import "time"

// TakeoverWait returns how long after a takeover is posted the voters that it stops may still say valid.
// Their nodes may trail by [MaxLag], or have frozen. One more MaxLag is for an answer that is on its way.
func TakeoverWait(settlementBlockTime time.Duration) time.Duration {
	return max(SupportAllowance, frozenAfterBlocks*settlementBlockTime) + 2*MaxLag
}
