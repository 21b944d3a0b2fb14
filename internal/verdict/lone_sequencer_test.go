package verdict

import "testing"

func TestTheSequencersNodeAloneUndoesNothing(t *testing.T) {
	s := newSceneOfThree(t, 2)
	top, madeUp := s.blocks[2], s.child(s.blocks[1], s.now)
	s.eachShows(2*MaxLag, madeUp, top, top)
	s.eachShows(2*MaxLag, s.child(madeUp, s.now), top, top)
	s.want(top, 0)
}
