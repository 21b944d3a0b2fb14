package runner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/history"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// The chains, settlement and their replicas share one process, unless a fault needs them apart. With a process each,
// the nodes of 120 chains spend most of their CPU on waking threads and on following each other.
// Under a heavy load the entry points share another, for the same reason.

// mayShare reports whether a node may run in a shared process.
func (o *Options) mayShare(name workload.Node) bool {
	w := o.Workload
	anyMayBeHarmed := o.endless || o.Supervise
	everyLinkIsHarmed := w.Network.LongestDelay() > 0 || stages(w, workload.LosePackets)
	named := slices.ContainsFunc(w.Events, func(e workload.Event) bool { return e.Names(name) })
	isBusyEntry := name.Role() == workload.RoleEntry && entry.IsHeavy(w)
	return (name.ServesBlocks() || isBusyEntry) && !anyMayBeHarmed && !everyLinkIsHarmed && !named
}

// chainsPerProcess bounds a process's open files. Each chain has some tens: its records, and connections to and from
// every validator.
const chainsPerProcess = 120

// sharedProcessOf names the process of a node that may share one: "entries", or "chains", "chains-1" and so on.
func sharedProcessOf(name workload.Node) workload.Node {
	if !name.ServesBlocks() {
		return history.SharedEntries
	}
	if group := name.Primary().Index() / chainsPerProcess; group > 0 {
		return workload.Node(fmt.Sprint(history.SharedProcess, "-", group))
	}
	return history.SharedProcess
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

// members lists the nodes in a shared process, as `meridian chains --nodes` takes them.
func (r *run) members(of *node) string {
	var members []string
	for _, n := range r.local(r.Workload.Nodes()) {
		if n.runsIn == of {
			members = append(members, fmt.Sprint(n.name, "=", n.addrs[rpcService]))
		}
	}
	return strings.Join(members, ",")
}
