package script

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

// The chains that have three nodes.
var replicated = []record.ChainID{record.Settlement, world.Source, a}

var (
	dead          = world.Ailment{Dead: true}
	frozen        = world.Ailment{Frozen: true}
	behind        = world.Ailment{Behind: 3}
	farBehind     = world.Ailment{Behind: 40}
	trailing      = world.Ailment{Trail: 500 * time.Millisecond} // which is still healthy
	fork          = world.Ailment{Fork: true}
	falseReceipts = world.Ailment{FalseReceipts: true}
	falseFinality = world.Ailment{FalseFinality: true}
)

var briefNodeFaults = []scene{
	{"one node of three calls everything final, is on a made-up branch, or is dead", func(s *stage) { s.spare(12, falseFinality, fork, dead) }},
	{"one node of three is on a made-up branch, is frozen, or has false receipts", func(s *stage) { s.spare(12, fork, frozen, falseReceipts) }},
	{"a source's liar beside its dead node", func(s *stage) { s.liarBesideDead(world.Source, fork) }},
	{"a chain's only node restarts behind", func(s *stage) { s.restartBehind(c, 4, 1) }},
	{"a chain rewinds by way of a sibling", func(s *stage) { s.detour(3) }},
}

var longNodeFaults = []scene{
	{"one node of three is dead, everywhere", func(s *stage) { s.spare(20, dead, dead, dead) }},
	{"one node of three is frozen for 10 s, everywhere", func(s *stage) { s.spare(34, frozen, frozen, frozen) }},
	{"one node of three is behind for 10 s, everywhere", func(s *stage) { s.spare(34, behind, behind, behind) }},
	{"one node of three is far behind, everywhere", func(s *stage) { s.spare(15, farBehind, farBehind, farBehind) }},
	{"one node of three is on a made-up branch, everywhere", func(s *stage) { s.spare(20, fork, fork, fork) }},
	{"one node of three has false receipts, everywhere", func(s *stage) { s.spare(15, falseReceipts, falseReceipts, falseReceipts) }},
	{"the sequencer's node stays low for 10 s, while its replicas rise", func(s *stage) {
		s.shrugOff(record.SpareNodes, func() {
			own := record.Node{Chain: world.Source}
			s.world.Afflict(own, behind)
			s.world.Afflict(own, frozen)
			s.wait(34)
		})
	}},
	{"each validator reaches another two nodes of three", func(s *stage) {
		s.shrugOff(record.SpareNodes, func() {
			for i, v := range s.cluster.All {
				for _, id := range replicated {
					s.cluster.Cut(world.Address(record.Node{Chain: id, Index: i % 3}), v.Name)
				}
			}
			s.rollBackAmid(20)
		})
	}},
	{"each validator reaches only one node of three", func(s *stage) {
		for i, v := range s.cluster.All {
			for _, n := range slices.Delete(world.Source.Nodes(), i%3, i%3+1) {
				s.cluster.Cut(world.Address(n), v.Name)
			}
		}
		s.endure(s.unheard(world.Source), 12)
		s.cluster.Heal()
	}},
	{"a consumer's liar beside its dead node", func(s *stage) { s.liarBesideDead(a, fork) }},
	{"settlement's liar beside its dead node", func(s *stage) { s.liarBesideDead(record.Settlement, fork) }},
	{"settlement's liar beside its dead node, as it reorganizes and takes other blocks", func(s *stage) {
		id := s.anyChain()
		s.afflict(record.Settlement, fork, dead)
		s.world.SettleOthers(id, 2)
		ctx, stop := context.WithTimeout(s.ctx, 2*world.Tick)
		defer stop()
		s.clients.CheckOften(ctx, s.world.Now().Settled[id])
		s.outage(record.Settlement, 1)
	}},
	{"a liar about finality beside a dead node", func(s *stage) { s.liarBesideDead(record.Settlement, falseFinality) }},
	{"a node that is behind beside a dead node, for 10 s", func(s *stage) {
		s.world.Rest(a, true)
		s.afflict(a, behind, dead)
		s.outage(a, 34)
		s.world.Rest(a, false)
	}},
	{"a sequencer's only node restarts far behind, and takes 10 s to catch up", func(s *stage) { s.restartBehind(b, 16, 2) }},
	{"all three of a source's nodes restart behind", func(s *stage) { s.restartBehind(world.Source, 4, 2) }},
	{"a chain rewinds by way of a sibling, again and again", func(s *stage) { s.detour(10) }},
	{"a source rewinds, and no rival comes: its replicas keep the old branch", func(s *stage) { s.stayLow(world.Source, b) }},
	{"a chain's only node, its sequencer's, rewinds, and no rival comes", func(s *stage) { s.stayLow(b, c) }},
	{"a chain's only node, which is not marked, rewinds, and no rival comes", func(s *stage) { s.stayLow(c, b) }},
	{"both replicas freeze, the source rolls back, and the reader restarts", (*stage).freezeReplicas},
	{"a source's replicas trail while it rolls back, and its new blocks are consumed at once", func(s *stage) {
		s.trail(world.Source.Nodes()[1:], func() {
			for range 3 {
				s.wait(4)
				s.world.RollBack(world.Source, 3, world.Different)
				s.world.ConsumeLate(b, s.world.Now().Published[world.Source].Hash)
			}
		})
	}},
	{"a consumer obeys notices while its replicas trail", func(s *stage) {
		s.trail(a.Nodes()[1:], func() { s.rollBackAmid(12) })
	}},
	{"settlement is heard late as it takes other blocks, which are consumed at once", func(s *stage) {
		s.trail(record.Settlement.Nodes(), func() {
			s.world.SettleOthers(world.Source, 0)
			s.world.ConsumeLate(b, s.world.Now().Settled[world.Source].Hash)
		})
	}},
	{"settlement is heard late as it reorganizes, and a chain leaves the blocks that it had posted", func(s *stage) {
		s.wait(9)
		s.trail(record.Settlement.Nodes(), func() {
			s.world.Reorganize(3)
			s.world.RollBack(s.anyChain(), 30, world.Different)
		})
	}},
}

// afflict gives each ailment to another of a chain's nodes, drawn at random.
func (s *stage) afflict(id record.ChainID, ailments ...world.Ailment) {
	for i, index := range s.random.Perm(len(id.Nodes()))[:len(ailments)] {
		s.world.Afflict(record.Node{Chain: id, Index: index}, ailments[i])
	}
}

// besideAilingNodes plays a fault of the validators, half of the time while one node of each replicated chain ails too.
func besideAilingNodes(scenes []scene) (all []scene) {
	ailments := []world.Ailment{dead, frozen, behind, farBehind, fork, falseReceipts, falseFinality}
	for _, one := range scenes {
		all = append(all, scene{one.name, func(s *stage) {
			if s.random.IntN(2) == 0 {
				fmt.Println("             and one node of three ails")
				for _, id := range replicated {
					s.afflict(id, ailments[s.random.IntN(len(ailments))])
				}
			}
			one.play(s)
			s.calm()
			s.world.Cure()
		}})
	}
	return all
}

// spare has one node of each replicated chain ail, while those chains really roll back.
func (s *stage) spare(ticks int, ailments ...world.Ailment) {
	s.shrugOff(record.SpareNodes, func() {
		for i, id := range replicated {
			s.afflict(id, ailments[i])
		}
		s.rollBackAmid(ticks)
	})
}

func (s *stage) rollBackAmid(ticks int) {
	s.wait(ticks / 3)
	s.world.RollBack(world.Source, 2+s.random.IntN(3), world.Different)
	s.wait(ticks / 3)
	s.world.RollBack(a, 2+s.random.IntN(3), world.Different)
	s.world.Reorganize(1)
	s.wait(ticks / 3)
}

// shrugOff records a nuisance around f, and mends all. It begins once every validator hears every node.
func (s *stage) shrugOff(kind record.NuisanceKind, f func()) {
	s.await("every node is heard", func(status record.Status) bool {
		nodes := status.Settlement.Nodes
		for _, chain := range status.Chains {
			nodes = slices.Concat(nodes, chain.Nodes)
		}
		return len(nodes) == len(record.AllNodes()) && !slices.ContainsFunc(nodes, func(n record.NodeStatus) bool {
			return n.State != "healthy" && n.State != "dissenting" // A status remembers false receipts for a while.
		})
	})
	n := record.Nuisance{Kind: kind, Begin: s.recorder.Now()}
	f()
	if kind != record.Flood { // That has ended by now.
		s.outlastStalls(n.Begin)
	}
	n.End, n.Refused, s.refused = s.recorder.Now(), s.refused, nil
	s.recorder.Write(func(r *record.Record) { r.Nuisances = append(r.Nuisances, n) })
	if kind == record.SpareNodes {
		s.calm() // The nodes still ail.
	}
	s.world.Cure()
	s.cluster.Heal()
}

// outlastStalls draws out a nuisance that stalls have spoilt, so that the rules have some of it to examine.
func (s *stage) outlastStalls(since record.Time) {
	const enough = 4 * time.Second
	s.poll(func() (over bool) {
		s.recorder.Write(func(r *record.Record) {
			last := len(r.Stalls) - 1
			over = last < 0 || r.Stalls[last].Received < max(since, s.recorder.Now()-enough)
		})
		return over
	})
}

// outage waits while a chain has too few healthy nodes, and then cures them.
func (s *stage) outage(id record.ChainID, ticks int) {
	f := record.Fault{Begin: s.recorder.Now(), Unreached: id}
	s.wait(ticks)
	s.note(f)
	s.world.Cure()
}

func (s *stage) liarBesideDead(id record.ChainID, lie world.Ailment) {
	s.afflict(id, lie, dead)
	s.endure(record.Fault{Unreached: id}, 9)
	s.world.Cure()
}

// restartBehind kills all of a chain's nodes. They return lower, and rise through the same blocks, one in so many ticks.
func (s *stage) restartBehind(id record.ChainID, depth uint64, ticks int) {
	s.wait(6)
	f := record.Fault{Begin: s.recorder.Now(), Unreached: id}
	s.world.Rest(id, true)
	s.afflictAll(id, dead)
	s.wait(2)
	for ; depth > 0; depth-- {
		s.afflictAll(id, world.Ailment{Behind: depth})
		s.wait(ticks)
	}
	s.note(f)
	s.world.Cure()
	s.world.Rest(id, false)
}

func (s *stage) afflictAll(id record.ChainID, ailment world.Ailment) {
	for _, n := range id.Nodes() {
		s.world.Afflict(n, ailment)
	}
}

// detour has a chain with one node rewind by way of a sibling: as it obeys, and
// of its own accord. The block that it builds on has been consumed, and must stand.
func (s *stage) detour(times int) {
	s.world.Detour(c, true)
	defer s.world.Detour(c, false)
	for i := range times {
		s.wait(1)
		s.world.ConsumeLate(b, s.world.Now().Published[c].Hash)
		if i%2 == 0 {
			s.world.Ring(true, c)
		} else {
			s.world.Extend(c)
			s.wait(1)
			s.world.RollBack(c, 2, world.Lower)
		}
		s.calm()
	}
}

// stayLow has a chain rewind, and build nothing for longer than a cascade may take.
func (s *stage) stayLow(id, consumer record.ChainID) {
	s.wait(6)
	s.world.ConsumeLate(consumer, s.world.Now().Published[id].Hash)
	s.world.Rest(id, true)
	s.calm()
	s.world.RollBack(id, 4, world.Lower)
	s.wait(40)
	s.world.Rest(id, false)
}

// freezeReplicas leaves a majority that answers, and still shows blocks that the chain has dropped.
func (s *stage) freezeReplicas() {
	s.world.Withhold(world.Source, true)
	defer s.world.Withhold(world.Source, false)
	s.wait(6)
	f := record.Fault{Begin: s.recorder.Now(), Unreached: world.Source}
	for _, n := range world.Source.Nodes()[1:] {
		s.world.Afflict(n, frozen)
	}
	s.world.RollBack(world.Source, 5, world.Different)
	time.Sleep(4*record.Setups[world.Source].BlockTime + world.Tick) // with time for the poll that saw their last blocks
	unheard := s.unheard(world.Source)
	s.reader().Kill()
	s.start(s.cluster.All)
	s.wait(15)
	s.note(f)
	s.note(unheard)
	s.world.Cure()
}

// trail plays f while some of a chain's nodes are half a second late.
func (s *stage) trail(nodes []record.Node, f func()) {
	for _, n := range nodes {
		s.world.Afflict(n, trailing)
	}
	s.wait(2)
	f()
	s.wait(6)
	s.world.Cure()
}
