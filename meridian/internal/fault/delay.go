package fault

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	delayDevice = "delay"
	delayTable  = 100
	// lanePackets bounds the packets in flight at one delay. More are dropped, as a router would.
	lanePackets = 1 << 16
	// The kernel shares the connections among delayQueues queues, each with goroutines of its own. With
	// one, every packet would wait behind a burst of receipts, as on no real network.
	delayQueues = 16
)

// delayLine holds packets in user space, since not every kernel has netem. The router sends
// it packets through a TUN device, and it writes them back there when their time has come.
type delayLine struct {
	base, betweenRegions time.Duration
	// overflows counts the packets that found their lane full.
	overflows atomic.Int64

	mu    sync.Mutex
	extra map[netip.Addr]time.Duration
	// loss is the share of packets to drop, and lost counts them.
	loss float64
	lost int
}

type packet struct {
	due  time.Time
	data []byte
}

func newDelayLine(base, betweenRegions time.Duration) (*delayLine, error) {
	tun := &netlink.Tuntap{
		LinkAttrs: netlink.NewLinkAttrs(),
		Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_MULTI_QUEUE, Queues: delayQueues, NonPersist: true,
	}
	tun.Name = delayDevice
	if err := netlink.LinkAdd(tun); err != nil {
		return nil, err
	}
	index, err := raise(delayDevice)
	everywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	err = errors.Join(err, netlink.LinkSetMTU(tun, mtu), netlink.LinkSetTxQLen(tun, lanePackets/4),
		netlink.RouteAdd(&netlink.Route{LinkIndex: index, Dst: everywhere, Table: delayTable, Scope: netlink.SCOPE_LINK}))
	for _, from := range []string{delayDevice, "lo"} {
		release := netlink.NewRule()
		release.Priority, release.IifName, release.Table = priorityRelease, from, unix.RT_TABLE_MAIN
		err = errors.Join(err, netlink.RuleAdd(release))
	}
	if err != nil {
		return nil, err
	}
	d := &delayLine{base: base, betweenRegions: betweenRegions, extra: map[netip.Addr]time.Duration{}}
	for _, queue := range tun.Fds {
		go d.take(queue)
	}
	return d, nil
}

func (d *delayLine) add(host netip.Addr, delay time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.extra[host] += delay
}

// addLoss returns how many packets have been lost so far.
func (d *delayLine) addLoss(share float64) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.loss += share
	return d.lost
}

// spilled counts the packets for which the device or a lane had no room.
func (d *delayLine) spilled() (int, error) {
	link, err := netlink.LinkByName(delayDevice)
	if err != nil {
		return 0, err
	}
	return int(link.Attrs().Statistics.TxDropped) + int(d.overflows.Load()), nil
}

func (d *delayLine) loses() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if rand.Float64() >= d.loss {
		return false
	}
	d.lost++
	return true
}

// delayOf returns the delay for an IPv4 packet, whose addresses are at bytes 12 and 16.
func (d *delayLine) delayOf(data []byte) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	from, to := [4]byte(data[12:]), [4]byte(data[16:])
	delay := d.base + d.extra[netip.AddrFrom4(from)] + d.extra[netip.AddrFrom4(to)]
	if regionOf(from) != regionOf(to) {
		delay += d.betweenRegions
	}
	return delay
}

// take sorts packets into a lane for each delay, so that every lane is first in, first out.
func (d *delayLine) take(queue *os.File) {
	lanes := map[time.Duration]chan packet{}
	buf := make([]byte, mtu)
	for {
		n, err := queue.Read(buf)
		if err != nil {
			panic("the delay line broke, so the network is not what the run says: " + err.Error())
		}
		if n < 20 || buf[0]>>4 != 4 || d.loses() {
			continue
		}
		delay := d.delayOf(buf)
		if lanes[delay] == nil {
			lanes[delay] = make(chan packet, lanePackets)
			go release(queue, lanes[delay])
		}
		select {
		case lanes[delay] <- packet{time.Now().Add(delay), bytes.Clone(buf[:n])}:
		default:
			d.overflows.Add(1)
		}
	}
}

func release(queue *os.File, lane <-chan packet) {
	for p := range lane {
		time.Sleep(time.Until(p.due))
		_, _ = queue.Write(p.data) // a lost packet is the sender's to repeat
	}
}
