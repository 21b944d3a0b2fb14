package workload

import "time"

// FirstNodeFaultSeed is the first seed for which [Chaos] draws faults of nodes. Lower seeds
// keep the workloads that they have always had, so that old failures can be replayed.
const FirstNodeFaultSeed = 100_000

// FirstDecreeSeed is likewise the first for which it voids blocks, and forces abandons.
const FirstDecreeSeed = 400_000

const (
	// A chain dies at chaosDeath, as the other faults end, and stays dead for chaosDead.
	chaosDeath = 60 * time.Second
	chaosDead  = 28 * time.Second
	// chaosSilent is how long a dead chain's replicas take to count as frozen, with some to spare.
	chaosSilent = 12 * time.Second
)

// nodeFaults gives the chains and settlement replicas, and adds faults of their nodes.
func (d *draw) nodeFaults(rounds int) {
	w := d.w
	w.Network.Nodes = NodeCounts{
		PerChain: pick(d, 2, 3, 3, 3, 3, 3), Settlement: pick(d, 2, 3, 3, 3),
		Lag: pick(d, 0, 30*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond),
	}
	w.Network.AnnounceRewinds = d.IntN(2) == 0
	w.Traffic.LogsPerTransaction = d.IntN(2)
	// Each chain has one node that may mislead, which is fewer than must agree. Any may die or freeze.
	liars := map[Node]Node{}
	for _, primary := range append(w.ChainNodes(), SettlementNode) {
		liars[primary] = d.nodeOf(primary)
	}
	for range rounds {
		for _, how := range []string{LieFork, LieFork, LieLower, LieReceipts, LieFinality} {
			w.Events = append(w.Events, d.lie(liars, how))
		}
		lag, restart := d.nodeFault(Lag, liars[d.primary()]), d.nodeFault(Kill, liars[d.primary()])
		lag.Delay = d.between(500*time.Millisecond, chaosLongest)
		restart.Behind, restart.CatchUp = 1+d.IntN(20), d.between(100*time.Millisecond, 4*time.Second)
		w.Events = append(w.Events, lag, restart)
		for _, action := range []Action{Freeze, Freeze, Kill, Pause} {
			w.Events = append(w.Events, d.nodeFault(action, d.nodeOf(d.primary())))
		}
		if d.IntN(3) == 0 {
			flap := d.event(Flap)
			flap.PerSecond = pick(d, 2.0, 20.0)
			w.Events = append(w.Events, flap)
		}
	}
	d.deadChain()
}

func (d *draw) primary() Node { return pick(d, append(d.w.ChainNodes(), SettlementNode)...) }

func (d *draw) nodeOf(primary Node) Node { return pick(d, append(d.w.ReplicasOf(primary), primary)...) }

func (d *draw) nodeFault(action Action, node Node) Event {
	e := d.event(action)
	e.Node = node
	if action == Freeze {
		e.For += chaosLongest / 2 // so that most outlast the four block times that make a node frozen
	}
	return e
}

func (d *draw) lie(liars map[Node]Node, how string) Event {
	primary := d.primary()
	if how == LieFinality {
		primary = SettlementNode
	}
	e := d.nodeFault(Lie, liars[primary])
	e.How = how
	return e
}

// deadChain kills a chain for long enough to be abandoned, in a third of the seeds: by an operator, or
// by the validators. It comes last, as nobody can abandon a chain while there is no quorum.
func (d *draw) deadChain() {
	w, chain := d.w, d.IntN(d.w.Network.Chains)
	death := Event{At: chaosDeath, Do: Kill, Node: RoleChain.Node(chain), For: chaosDead, Disk: DiskKeep}
	switch d.IntN(6) {
	case 0:
		w.Events = append(w.Events, death, Event{At: chaosDeath + chaosSilent, Do: Abandon, Chain: chain})
	case 1:
		w.Events, w.Cluster.AbandonAfter = append(w.Events, death), chaosSilent
	}
}

// decrees voids a block in every round, and forces an abandon in half the seeds.
func (d *draw) decrees(rounds int) {
	for range rounds {
		d.w.Events = append(d.w.Events, d.event(Void))
	}
	if d.IntN(2) == 0 {
		d.w.Events = append(d.w.Events, d.event(ForceAbandon))
	}
}
