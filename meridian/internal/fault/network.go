// Package fault does real harm to real processes: it kills and pauses them, swaps and
// damages their disks, and cuts and slows their network. It needs Linux, and only a Volume needs root.
package fault

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// mtu is large so that the packets which detour through user space are few.
const mtu = 65000

// innerDevice is a host's end of its veth pair.
const innerDevice = "eth0"

// hubAddr is the calling process's own address. No fault but a narrow link touches its traffic.
//
// It and the hosts' are in the loopback range, which the namespaces are made to route. So a
// configuration that names them, if it is ever used outside, leads nowhere off the machine.
var hubAddr = netip.MustParseAddr("127.77.0.1")

// linkAddr is the hardware address of both ends of every veth pair, so that none needs ARP.
// A namespace inherits the machine's ARP settings, and with some the router never answers.
var linkAddr = net.HardwareAddr{0x02, 0, 0, 0, 0, 0x01}

// Network joins hosts, each a network namespace, through a router in the caller's own
// namespace. Faults are the router's rules, so they hit all of a host's traffic, whatever its port:
//
//	host ──veth── router ──veth── host
//	                │ ▲
//	                ▼ │   only what is delayed
//	             delay line
//
// Nothing leads out of it. It lasts as long as the process.
type Network struct {
	line *delayLine

	mu    sync.Mutex
	hosts []*Host
	// rules counts the faults in force that need each rule, since faults may overlap.
	rules map[rule]int
}

// Host is a place on a Network where processes run.
type Host struct {
	Addr netip.Addr
	ns   netns.NsHandle
	// device is the router's end of its veth pair.
	device string
	// widths has those of the faults that narrow its link. The network's lock guards it.
	widths []Width
}

// NewNetwork makes the caller's network namespace a router, which holds every packet between
// hosts for linkDelay, and for regionDelay more between regions. The caller must have been started with Isolated.
func NewNetwork(linkDelay, regionDelay time.Duration) (*Network, error) {
	if !IsIsolated() {
		return nil, errors.New("refusing to change the machine's own network")
	}
	// Delayed packets come back in by another interface than their source's, so rp_filter is off.
	if err := errors.Join(sysctl("ip_forward", "1"), sysctl("conf/all/rp_filter", "0"),
		sysctl("conf/default/rp_filter", "0"), narrowLoopback(hubAddr)); err != nil {
		return nil, err
	}
	line, err := newDelayLine(linkDelay, regionDelay)
	if err != nil {
		return nil, fmt.Errorf("make the delay line: %w", err)
	}
	if regionDelay > 0 {
		err = delayBetweenRegions()
	}
	return &Network{line: line, rules: map[rule]int{}}, err
}

// AddHost adds a host that reaches all the others, in one of four regions.
func (n *Network) AddHost(region int) (*Host, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := len(n.hosts)
	h := &Host{Addr: netip.AddrFrom4([4]byte{127, 77, byte(region<<regionShift + 1 + i/250), byte(1 + i%250)})}
	if err := onSpareThread(func() (err error) { h.ns, err = netns.New(); return }); err != nil {
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	h.device = fmt.Sprint("host", i)
	if err := h.plug(); err != nil {
		return nil, fmt.Errorf("connect %s: %w", h.Addr, err)
	}
	n.hosts = append(n.hosts, h)
	if n.line.base > 0 {
		return h, n.count(1, rule{from: h.Addr})
	}
	return h, nil
}

// plug joins the host to the router with a veth pair.
func (h *Host) plug() error {
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name, veth.MTU, veth.PeerName, veth.PeerNamespace = h.device, mtu, innerDevice, netlink.NsFd(h.ns)
	veth.HardwareAddr, veth.PeerHardwareAddr = linkAddr, linkAddr
	if err := netlink.LinkAdd(veth); err != nil {
		return err
	}
	outer, err := raise(h.device)
	if err != nil {
		return err
	}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: outer, Dst: only(h.Addr), Src: hubAddr.AsSlice(), Scope: netlink.SCOPE_LINK}); err != nil {
		return err
	}
	return h.do(func() error {
		errLoopback := narrowLoopback()
		inner, err := raise(innerDevice, h.Addr)
		return errors.Join(errLoopback, err,
			netlink.RouteAdd(&netlink.Route{LinkIndex: inner, Gw: hubAddr.AsSlice(), Src: h.Addr.AsSlice(), Flags: int(netlink.FLAG_ONLINK)}))
	})
}

// do calls f on a thread inside the host. Sockets that f opens stay there.
func (h *Host) do(f func() error) error {
	return onSpareThread(func() error {
		if err := netns.Set(h.ns); err != nil {
			return err
		}
		return f()
	})
}

// onSpareThread calls f on a thread that no other goroutine will ever use, so f may change it.
func onSpareThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}

// narrowLoopback leaves the thread's loopback device only 127.0.0.1 and addrs, and lets the
// rest of 127.0.0.0/8 be routed like any other range.
func narrowLoopback(addrs ...netip.Addr) error {
	localhost := netip.MustParseAddr("127.0.0.1")
	index, err := raise("lo")
	if err != nil {
		return err
	}
	lo := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index, Name: "lo"}}
	if err := netlink.AddrDel(lo, &netlink.Addr{IPNet: &net.IPNet{IP: localhost.AsSlice(), Mask: net.CIDRMask(8, 32)}}); err != nil {
		return err
	}
	_, err = raise("lo", append(addrs, localhost)...)
	return errors.Join(err, sysctl("conf/all/route_localnet", "1"))
}

// sysctl sets an IPv4 parameter of the thread's namespace.
func sysctl(name, value string) error {
	return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0)
}

// raise brings up a link of the thread's namespace with these addresses, and returns its index.
func raise(name string, addrs ...netip.Addr) (int, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return 0, err
	}
	for _, addr := range addrs {
		if err := netlink.AddrAdd(link, &netlink.Addr{IPNet: only(addr)}); err != nil {
			return 0, err
		}
	}
	return link.Attrs().Index, errors.Join(netlink.LinkSetARPOff(link), netlink.LinkSetUp(link))
}

// only returns the network of one address, or nil for no address.
func only(addr netip.Addr) *net.IPNet {
	if !addr.IsValid() {
		return nil
	}
	return &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(32, 32)}
}
