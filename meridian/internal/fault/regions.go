package fault

import (
	"errors"
	"net"

	"github.com/vishvananda/netlink"
)

// A host's region is in the highest bits of its address's third byte. So a few rules serve any number of hosts.
const (
	regionShift = 6
	maxRegions  = 256 >> regionShift
)

func regionOf(addr [4]byte) byte { return addr[2] >> regionShift }

func subnetOf(region byte) *net.IPNet {
	addr := hubAddr.As4()
	return &net.IPNet{IP: net.IP{addr[0], addr[1], region << regionShift, 0}, Mask: net.CIDRMask(24-regionShift, 32)}
}

// delayBetweenRegions sends the delay line the packets that leave their region. The others stay in the kernel.
func delayBetweenRegions() (err error) {
	for from := range byte(maxRegions) {
		for to := range byte(maxRegions) {
			if from != to {
				k := rule{}.kernel()
				k.Src, k.Dst, k.Priority = subnetOf(from), subnetOf(to), priorityRegions
				err = errors.Join(err, netlink.RuleAdd(k))
			}
		}
	}
	return err
}
