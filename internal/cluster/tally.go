package cluster

import (
	"slices"
	"time"
)

// Tally is what the voters' latest replies to a [Barrier] prove together.
type Tally struct {
	// A majority were asked no earlier than began, and had marks no higher than mark.
	began time.Time
	mark  uint64
	// secured is the newest snapshot that a majority's marks have reached.
	secured *Snapshot
	// votersSince identifies the list of voters that was counted.
	votersSince uint64
}

func (t Tally) reaches(index uint64) bool { return t.secured != nil && t.secured.Index >= index }

// countReplies tallies one reply from each of some of a snapshot's voters, if they are a majority.
func countReplies(replies []exchange, snapshot *Snapshot, earlier []*Snapshot) (t Tally, ok bool) {
	majority := len(snapshot.Voters)/2 + 1
	replies = slices.DeleteFunc(replies, func(r exchange) bool { return r.mark == markUnknown })
	if len(replies) < majority {
		return t, false
	}
	t.votersSince = snapshot.VotersSince

	slices.SortStableFunc(replies, func(a, b exchange) int { return b.began.Compare(a.began) })
	oldest := replies[majority-1]
	t.began = oldest.began
	for _, r := range replies[:majority] {
		// The asker's own mark counts as of that request too. Otherwise each record that it had applied since would cost another round.
		if r.isOwn && oldest.askerMark != markUnknown && oldest.asker == r.voter {
			r.mark = oldest.askerMark
		}
		t.mark = max(t.mark, r.mark)
	}

	secure := func(s *Snapshot) {
		reached := 0
		for _, r := range replies {
			if max(r.mark, r.stated) >= s.Index {
				reached++
			}
		}
		if reached >= majority && s.VotersSince == snapshot.VotersSince && !t.reaches(s.Index) {
			t.secured = s
		}
	}
	secure(snapshot)
	for _, r := range replies {
		secure(r.sent)
	}
	for _, s := range earlier {
		if s != nil {
			secure(s)
		}
	}
	return t, true
}

// Question is a client's question, waiting at the read barrier.
type Question struct {
	Arrived time.Time
	// first is the first tally that began after the question arrived. Its mark stays the one
	// to reach while the voters stay the same: chasing each newer one could go on for ever.
	first Tally
}

// Confirmed returns the snapshot that the question may be answered from, or nil if it must wait for another tally.
func (q *Question) Confirmed(t Tally) *Snapshot {
	if t.began.Before(q.Arrived) {
		return nil
	}
	if q.first.mark == markUnknown || q.first.votersSince != t.votersSince {
		q.first = t
	}
	if !t.reaches(q.first.mark) {
		return nil
	}
	return t.secured
}
