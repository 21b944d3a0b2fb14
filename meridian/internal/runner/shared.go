package runner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

// The chains, settlement and their replicas share one process, unless a fault needs them apart. With a process each,
// the nodes of 120 chains spend most of their CPU on waking threads and on following each other.

// mayShare reports whether a node may run in the shared process.
func (o *Options) mayShare(name workload.Node) bool {
	w := o.Workload
	anyMayBeHarmed := o.endless || o.Supervise
	everyLinkIsHarmed := w.Network.LongestDelay() > 0 || stages(w, workload.LosePackets)
	named := slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.Names(name) })
	return name.ServesBlocks() && !anyMayBeHarmed && !everyLinkIsHarmed && !named
}

// owner returns the node that has this one's process: itself, or the shared one.
func (n *node) owner() *node {
	if n.runsIn != nil {
		return n.runsIn
	}
	return n
}

// processes returns the owners of those of the named nodes that this machine runs, each once.
func (r *run) processes(names []workload.Node) (owners []*node) {
	for _, n := range r.local(names) {
		if !slices.Contains(owners, n.owner()) {
			owners = append(owners, n.owner())
		}
	}
	return owners
}

// members lists the nodes in the shared process, as `meridian chains --nodes` takes them.
func (r *run) members() string {
	var members []string
	for _, n := range r.local(r.Workload.Nodes()) {
		if n.runsIn != nil {
			members = append(members, fmt.Sprint(n.name, "=", n.addrs[rpcService]))
		}
	}
	return strings.Join(members, ",")
}
