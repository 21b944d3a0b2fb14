package verdict

import "time"

// A head stops counting for answers a moment before its node counts as frozen. Its timestamp is older than its arrival,
// and the poll that first showed it may have come late. In that moment the node is fading. No answer may rest on it, as
// the clocks may be slow. But it may still be healthy, so retry would be too early too. A check waits.
//
// Example: A5 has a timestamp of 0 s, and reaches the nodes at 0.3 s. They fade from 8 s to 8.3 s. A check at 8.1 s
// gets its answer if they show A6 by 8.3 s, and otherwise retry then.

// MaxFade is how long after its timestamp a healthy node is first seen to show a block, at most.
const MaxFade = rounding + maxUnwatched

// MayFadeSoon reports whether any node may be fading at some time, or within MaxLag after it.
func (n *Nodes) MayFadeSoon(now time.Time) bool {
	return n.any(lastReplies, func(r *Reading) bool {
		left := n.frozenAt(r).Sub(now)
		return left > 0 && left <= MaxFade+MaxLag
	})
}

// Fading reports whether too few nodes count for every answer, and enough would but that they are fading.
func (n *Nodes) Fading(now time.Time) bool {
	forAnyAnswer := Window{Since: now.Add(-MaxLag), Now: now, ForAnswer: true, forInvalid: true}
	return n.Silent(forAnyAnswer) && n.Concur(Lately(now), func(r *Reading) bool {
		frozen := n.frozenAt(r)
		earliest := frozen.Add(-MaxFade)
		fades := now.Before(frozen) && !now.Before(earliest) && !n.isStale(&r.stay, earliest.Add(-clocksDiffer))
		return fades || n.Heard(r, forAnyAnswer)
	})
}

// frozenAt returns a time by which a node has surely stood still for too long, unless it moves or was not healthy.
// A head that was first seen late may have come in time, unless the node was seen without it.
func (n *Nodes) frozenAt(r *Reading) time.Time {
	came := r.stay.shown
	if late := n.Clock.At(came).Sub(r.stay.newest) - MaxFade; late > 0 && !r.stay.moved.After(came.Add(-late)) {
		came = came.Add(-late)
	}
	return came.Add(n.frozenAfter())
}
