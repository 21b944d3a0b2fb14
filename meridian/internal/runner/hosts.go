package runner

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/meridian-network/belay/meridian/internal/workload"
)

// firstFixedPort begins the ports of a run across machines, which each must know without asking.
const firstFixedPort = 10000

// Hosts places a run's nodes on machines, named as they reach each other. The nodes
// of each kind are dealt out in turn over its machines: voters first, then readers.
// Replicas go to the chains' machines, each to the next after its primary's or the last replica's.
type Hosts struct {
	Settlement  string   `yaml:"settlement"`
	Chains      []string `yaml:"chains"`
	Validators  []string `yaml:"validators"`
	EntryPoints []string `yaml:"entry_points"`
	// ClockError bounds the difference between any two machines' clocks, for the judge.
	ClockError time.Duration `yaml:"clock_error"`
}

// LoadHosts reads a hosts file.
func LoadHosts(path string) (*Hosts, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var h Hosts
	if err := yaml.UnmarshalWithOptions(text, &h, yaml.Strict()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if h.Settlement == "" || len(h.Chains) == 0 || len(h.Validators) == 0 || len(h.EntryPoints) == 0 || h.ClockError <= 0 {
		return nil, fmt.Errorf("%s: needs settlement, chains, validators, entry_points and clock_error", path)
	}
	return &h, nil
}

// all lists each machine once.
func (h *Hosts) all() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat([]string{h.Settlement}, h.Chains, h.Validators, h.EntryPoints))))
}

func (h *Hosts) check(o *Options) error {
	switch {
	case !slices.Contains(h.all(), o.Host):
		return fmt.Errorf("the hosts file does not name this host, %q", o.Host)
	case o.Start.IsZero():
		return errors.New("a run across machines needs a start, the same on each")
	case NeedsIsolation(o.Workload):
		return errors.New("across machines the runner cannot cut or slow the network: do that from outside, and tell the judge with 'meridian note'")
	}
	return nil
}

// of returns the machine that runs a node.
func (h *Hosts) of(w *workload.Workload, n workload.Node) string {
	deal := func(hosts []string, i int) string { return hosts[i%len(hosts)] }
	switch n.Role() {
	case workload.RoleChain, workload.RoleAgent:
		return deal(h.Chains, n.Index())
	case workload.RoleReplica:
		return deal(h.Chains, n.Primary().Index()+1+n.Index())
	case workload.RoleEntry:
		return deal(h.EntryPoints, n.Index())
	case workload.RoleVoter:
		return deal(h.Validators, n.Index())
	case workload.RoleReader:
		return deal(h.Validators, w.Cluster.Voters+n.Index())
	}
	return h.Settlement
}

// resolve returns a machine's IPv4 address, since etcd will not listen on a name.
func resolve(host string) (string, error) {
	addr, err := net.ResolveIPAddr("ip4", host)
	return addr.String(), err
}
