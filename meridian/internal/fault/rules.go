package fault

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The router tries its rules in this order.
const (
	priorityDrop    = 100
	priorityRelease = 200 // the router's own packets and those already delayed go straight on
	priorityDelay   = 300
	// When a rule is added or deleted, the kernel takes an address that it leaves out to match any.
	// So the rule with no addresses has a priority of its own, or it would be mistaken for a host's.
	priorityDelayAll = 400
	priorityRegions  = 500
)

// rule drops or delays the packets between two addresses. No address means any.
type rule struct {
	from, to netip.Addr
	drop     bool
}

// Link is one direction between two hosts.
type Link struct{ From, To *Host }

// Cut silently drops everything sent over the links, until heal is called.
func (n *Network) Cut(links []Link) (heal func() error, err error) {
	rules := make([]rule, len(links))
	for i, l := range links {
		rules[i] = rule{l.From.Addr, l.To.Addr, true}
	}
	return func() error { return n.change(-1, rules...) }, n.change(1, rules...)
}

// Slow adds delay to each packet from or to a host, until heal is called.
func (n *Network) Slow(h *Host, delay time.Duration) (heal func() error, err error) {
	rules := []rule{{from: h.Addr}, {to: h.Addr}}
	n.line.add(h.Addr, delay)
	return func() error {
		n.line.add(h.Addr, -delay)
		return n.change(-1, rules...)
	}, n.change(1, rules...)
}

// Lose drops a share of the packets between hosts, until heal is called. That returns how many were lost.
// It fails if the router fell behind, and so lost over a tenth more than it was asked to.
func (n *Network) Lose(share float64) (heal func() (lost int, err error), err error) {
	before := n.line.addLoss(share)
	spilledBefore, err := n.line.spilled()
	return func() (int, error) {
		lost := n.line.addLoss(-share) - before
		spilled, err := n.line.spilled()
		if spilled -= spilledBefore; spilled > lost/10 {
			err = fmt.Errorf("the router fell behind, and lost %d packets beyond the %d that it was asked to", spilled, lost)
		}
		return lost, errors.Join(err, n.change(-1, rule{}))
	}, errors.Join(err, n.change(1, rule{}))
}

func (n *Network) change(by int, rules ...rule) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.count(by, rules...)
}

// count adds by to the users of each rule, and keeps in the kernel just those that have any.
func (n *Network) count(by int, rules ...rule) (err error) {
	for _, r := range rules {
		before := n.rules[r]
		n.rules[r] += by
		if before == 0 {
			err = errors.Join(err, netlink.RuleAdd(r.kernel()))
		} else if n.rules[r] == 0 {
			err = errors.Join(err, netlink.RuleDel(r.kernel()))
		}
	}
	return err
}

func (r rule) kernel() *netlink.Rule {
	k := netlink.NewRule()
	k.Family, k.Src, k.Dst = unix.AF_INET, only(r.from), only(r.to)
	switch {
	case r.drop:
		// Unlike an unreachable route, a black hole tells the sender nothing.
		k.Priority, k.Type = priorityDrop, unix.FR_ACT_BLACKHOLE
	case r == rule{}:
		k.Priority, k.Table = priorityDelayAll, delayTable
	default:
		k.Priority, k.Table = priorityDelay, delayTable
	}
	return k
}

// Probe sends a few datagrams over a link, and returns how long the first to arrive took.
// It is how a fault is seen to be in force, rather than assumed.
func Probe(l Link, patience time.Duration) (took time.Duration, arrived bool, err error) {
	var in, out *net.UDPConn
	err = l.To.do(func() (err error) {
		in, err = net.ListenUDP("udp4", &net.UDPAddr{IP: l.To.Addr.AsSlice()})
		return err
	})
	if err != nil {
		return 0, false, err
	}
	defer in.Close()
	err = l.From.do(func() (err error) {
		out, err = net.DialUDP("udp4", nil, in.LocalAddr().(*net.UDPAddr))
		return err
	})
	if err != nil {
		return 0, false, err
	}
	defer out.Close()
	sent := time.Now()
	for range 3 {
		if _, err := out.Write([]byte{0}); err != nil {
			return 0, false, fmt.Errorf("probe %s: %w", l.To.Addr, err)
		}
	}
	_ = in.SetReadDeadline(time.Now().Add(patience)) // it fails only on a closed socket
	if _, err = in.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, false, nil
	}
	return time.Since(sent), err == nil, err
}
