package main

import (
	"cmp"
	"slices"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// A height is that of the highest block of a chain on which some block depends. It is a range, since a log that has
// reappeared may have been taken from any block that has it.
type height struct{ least, most uint64 }

// supportHeights returns, for each block, the height of its support on each chain.
func (t *truth) supportHeights() map[*block][]height {
	heights := map[*block][]height{}
	for _, b := range t.all {
		heights[b] = make([]height, len(t.run.Chains))
		heights[b][b.Chain] = height{b.Number, b.Number}
	}
	raise := func(own []height, anyOf ...*block) (rose bool) {
		offered := slices.Clone(heights[anyOf[0]])
		for _, other := range anyOf[1:] {
			for c, h := range heights[other] {
				offered[c] = height{min(offered[c].least, h.least), max(offered[c].most, h.most)}
			}
		}
		for c, was := range own {
			own[c] = height{max(was.least, offered[c].least), max(was.most, offered[c].most)}
			rose = rose || own[c] != was
		}
		return rose
	}
	byTime := func(a, b *block) int { return cmp.Compare(a.Timestamp, b.Timestamp) }
	oldestFirst := slices.SortedStableFunc(slices.Values(t.all), byTime)
	for again := true; again; {
		again = false
		for _, b := range oldestFirst {
			if p := b.parent(); p != nil {
				again = raise(heights[b], p) || again
			}
			for _, link := range b.links {
				again = raise(heights[b], link...) || again
			}
		}
	}
	return heights
}

func (j *judge) judgeUnpostedSources(f findings) {
	heights := j.supportHeights()
	for _, r := range j.reports {
		b := j.find(&r.Report.Block)
		if b == nil || r.Report.UnpostedSources == nil || !j.stood(b, r.Sent, r.Received) {
			continue
		}
		for c, h := range heights[b] {
			if f.broke(ruleSources, j.listsRightly(r, c, h)) {
				f.say(ruleSources, r.Sent, "validator %d lists %v for %v, whose support on chain-%d has the height %+v",
					r.Validator, r.Report.UnpostedSources, b, c, h)
			}
		}
	}
}

// listsRightly judges what a block's report says of its support on one chain.
func (j *judge) listsRightly(r *history.BlockReport, chain int, h height) bool {
	id := j.run.Chains[chain].ID
	i := slices.IndexFunc(r.Report.UnpostedSources, func(s api.ChainBlock) bool { return s.ChainID == id })
	if id == r.Report.ChainID {
		return i < 0
	}
	if i < 0 {
		wasPosted := func(b *block) bool { return b.posted.meets(0, r.Received) }
		return h.least <= j.run.Chains[chain].Anchor.Number || slices.ContainsFunc(j.at[place{chain, h.least}], wasPosted)
	}
	source := j.find(&r.Report.UnpostedSources[i].Block)
	return source != nil && h.least <= source.Number && source.Number <= h.most && !j.knownAsPosted(source, r)
}

// knownAsPosted reports whether a status had shown a block as posted before a call, and no notice can have changed that.
func (j *judge) knownAsPosted(b *block, r *history.BlockReport) bool {
	i := j.before(r.Sent)
	if i < 0 || j.era(j.statuses[i].Sent) != j.era(r.Received) {
		return false
	}
	shown := &j.statuses[i].Status
	hasIt := func(c api.ChainStatus) bool { return j.find(c.Posted).covers(b) }
	mayUnpost := func(n *notice) bool { return n.Number > shown.Notice && n.Cause == api.CauseSettlementReorg }
	staysPosted := len(b.posted) == 1 && b.posted.holds(r.Sent, r.Received)
	return staysPosted && slices.ContainsFunc(shown.Chains, hasIt) && !slices.ContainsFunc(j.notices, mayUnpost)
}
