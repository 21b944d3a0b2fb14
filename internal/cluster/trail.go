package cluster

// maxUnreached bounds a trail.
const maxUnreached = 256

// trail remembers past tallies for questions that were queued, and did not see them. It is passive.
//
// A question must reach the mark of the first tally that it sees. While records keep coming, the newest mark is always
// a little ahead. So each question of a queue would wait that long after the one before it, and the queue would grow.
type trail struct {
	// reached is zero, or the latest tally whose mark has been reached. unreached has those since, oldest first.
	reached   Tally
	unreached []Tally
}

func (t *trail) add(latest Tally) {
	if latest.votersSince != t.reached.votersSince {
		*t = trail{reached: Tally{votersSince: latest.votersSince}}
	}
	past := Tally{began: latest.began, mark: latest.mark, votersSince: latest.votersSince}
	t.unreached = append(t.unreached[:min(len(t.unreached), maxUnreached-1)], past)
	for k := len(t.unreached) - 1; k >= 0; k-- {
		if latest.reaches(t.unreached[k].mark) {
			t.reached = t.unreached[k]
			t.unreached = append(t.unreached[:0], t.unreached[k+1:]...)
			return
		}
	}
}

// tallies is the latest tally, and the one that its trail has reached.
type tallies struct{ latest, reached Tally }

// confirm is [Question.Confirmed], as if the question had also looked when the earlier tally was the latest.
func (t tallies) confirm(q *Question) *Snapshot {
	q.Confirmed(t.reached)
	return q.Confirmed(t.latest)
}
