package runner

import (
	"fmt"
	"net"
	"strconv"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

// service is one of a node's listeners. Only validators and agents have more than the first.
type service int

const (
	rpcService service = iota
	adminService
	peerService
	raftService
	etcdService
	validatorServices
)

// An agent's listeners.
const (
	batcherService service = iota
	validatorsService
	sequencerService
	engineService
	agentServices
)

func services(n workload.Node) int {
	if n.IsValidator() {
		return int(validatorServices)
	}
	if n.IsAgent() {
		return int(agentServices)
	}
	return 1
}

// place gives every node its addresses: on its machine, on a host of the isolated network, or on loopback.
func (r *run) place() error {
	ports, err := r.ports()
	if err != nil {
		return err
	}
	if r.network != nil {
		if r.witness, err = r.network.AddHost(0); err != nil {
			return err
		}
	}
	r.nodes = map[workload.Node]*node{}
	shared := map[workload.Node]*node{}
	for _, name := range r.Workload.Nodes() {
		n := r.newNode(name)
		if r.mayShare(name) {
			process := sharedProcessOf(name)
			if shared[process] == nil {
				shared[process] = r.newNode(process)
			}
			n.runsIn = shared[process]
		}
		ip, err := r.settle(n)
		if err != nil {
			return fmt.Errorf("place %s: %w", name, err)
		}
		for _, port := range ports[:services(name)] {
			n.addrs = append(n.addrs, net.JoinHostPort(ip, strconv.Itoa(port)))
		}
		r.nodes[name], ports = n, ports[services(name):]
	}
	for i, name := range r.voters() {
		ip, _, _ := net.SplitHostPort(r.nodes[name].addrs[rpcService]) // It was joined above.
		r.relays = append(r.relays, net.JoinHostPort(ip, strconv.Itoa(ports[i])))
	}
	if r.Workload.Cluster.Archive != nil {
		return r.placeStore(ports[len(r.relays)])
	}
	return nil
}

func (r *run) newNode(name workload.Node) *node {
	return &node{name: name, local: true, dir: r.path(nodesFolder, string(name)), onCrash: r.crashed}
}

func (r *run) settle(n *node) (ip string, err error) {
	switch {
	case r.Hosts != nil:
		host := r.Hosts.of(r.Workload, n.name)
		n.local = host == r.Host
		return resolve(host)
	case r.network != nil:
		if owner := n.owner(); owner.program.Host == nil {
			if owner.program.Host, err = r.network.AddHost(n.name.Region()); err != nil {
				return "", err
			}
		}
		n.program.Host = n.owner().program.Host
		return n.program.Host.Addr.String(), nil
	}
	return "127.0.0.1", nil
}

func (r *run) ports() ([]int, error) {
	count := len(r.voters()) + 1 // for the floor's relays, and the store
	for _, name := range r.Workload.Nodes() {
		count += services(name)
	}
	fixed := make([]int, count)
	for i := range fixed {
		fixed[i] = firstFixedPort + i
	}
	if r.Hosts != nil || r.network != nil {
		return fixed, nil
	}
	ports, release, err := claimPorts(len(fixed))
	if err == nil {
		r.cleanups = append(r.cleanups, release)
	}
	return ports, err
}

// local returns those of the named nodes that this machine runs.
func (r *run) local(names []workload.Node) (nodes []*node) {
	for _, name := range names {
		if n := r.nodes[name]; n.local {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (r *run) urls(names []workload.Node) (urls []string) {
	for _, name := range names {
		urls = append(urls, r.nodes[name].url(rpcService))
	}
	return urls
}

func (n *node) url(s service) string { return "http://" + n.addrs[s] }

func (n *node) socket() string { return "ws://" + n.addrs[rpcService] }
