package safety

import (
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/api"
)

// oldChain is a chain in a checkpoint of version 1 or 2, so that an old backup can be restored.
type oldChain struct {
	Marks struct {
		Heads                      [api.Finalized + 1]uint64
		Matched, Posted, Taken     uint64
		Published                  api.Block
		Revision                   uint64
		Owed                       *api.Rebuild   `rlp:"nil"`
		LastNotice, SequencerShown uint64         `rlp:"optional"`
		Abandoned                  *abandonment   `rlp:"optional,nil"`
		Shown                      uint64         `rlp:"optional"`
		Rest                       []rlp.RawValue `rlp:"tail"`
	}
	Branch  []*block
	Gone    [][]*block
	Batches []struct {
		Batch Batch
		In    api.Block
		Rest  []rlp.RawValue `rlp:"tail"`
	}
	Rewinds []Rewind `rlp:"optional"`
	Unread  []struct {
		In   api.Block
		Late bool
	} `rlp:"optional"`
}

// restoreOld keeps the blocks as they were, and takes the batches again by the present rules.
func restoreOld(version byte, body []byte) (*State, error) {
	s, err := restore(body, func(old oldChain, spec ChainSpec) chain { return old.restore(spec, version) })
	if err != nil {
		return nil, err
	}
	t := s.begin()
	for i := 0; i < len(t.chains) && version == 1; i++ {
		t.chains[i].LastNotice = s.notices.latest // It was not kept, and any notice may have listed the chain.
	}
	t.settle()
	return t.State, nil
}

func (old oldChain) restore(spec ChainSpec, version byte) chain {
	m := old.Marks
	c := savedChain{Branch: old.Branch, Gone: slices.Concat(old.Gone...), Rewinds: old.Rewinds, Marks: marks{
		Heads: m.Heads, Matched: m.Matched, Posted: m.Heads[api.Finalized], Revision: m.Revision, Owed: m.Owed,
		LastNotice: m.LastNotice, Abandoned: m.Abandoned,
	}}.restore(spec)
	if c.Abandoned != nil {
		c.Abandoned.Forced = c.Abandoned.Retired
	}
	for _, b := range old.Branch {
		b.Shown = b.Number <= m.Shown || version == 1 && b.Time != 0
		for k := 0; version == 1 && k < len(b.Edges); k++ {
			if source := int(b.Edges[k].Source); source < len(b.Reach) {
				b.Edges[k].SourceBlock = b.Reach[source]
			}
		}
	}
	for _, batch := range old.Batches {
		c.receive([]Batch{batch.Batch}, batch.In, 0)
	}
	for _, unread := range old.Unread {
		c.unread = c.unread.Append(unread.In)
	}
	return c
}
