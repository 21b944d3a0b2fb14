package watch

import (
	"context"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
)

// rivalling is the search for the header of the second of a restored chain's two posted rivals. Its batch is ignored, so nothing else reads it.
type rivalling struct {
	rival        api.Block
	rivalInquiry *inquiry
}

// misplacedRival returns the record that the second rival's header does not fit its place, or nil. The operator then has nothing to choose.
func (s *chainSubject) misplacedRival(ctx context.Context, state *safety.State) *safety.Misplaced {
	var second api.Block
	if rivals := state.Rivals(s.index); rivals != nil {
		second = rivals[1]
	}
	if q := s.rivalInquiry; q != nil && (second != s.rival || q.nodes != s.source.Nodes()) {
		q.stop()
		s.rivalInquiry = nil
	}
	if s.rival = second; second == (api.Block{}) {
		return nil
	} else if s.rivalInquiry == nil {
		s.rivalInquiry = s.inquire(ctx, second)
	}
	header := s.rivalInquiry.header()
	return state.Misplaced(s.index, second, header.Block(), header.Parent)
}
