package runner

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

// A port that the kernel hands out is free only until it is closed, and a killed node's ports stay
// closed for seconds. So ports come from below the ephemeral range, where no outgoing connection
// lands, in blocks. A run owns a block while it listens on the block's first port.
const (
	lowestPort = 2048
	blockPorts = 64
	maxBlocks  = 256
)

// portBlocks returns the first port of the first block, and how many blocks there are.
func portBlocks() (first, blocks int) {
	ephemeral := 32768 // Linux's default, which some machines lower.
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &ephemeral)
	}
	if blocks = min(maxBlocks, (ephemeral-lowestPort)/blockPorts); blocks < maxBlocks/2 {
		return 16384, maxBlocks // Nearly every port is ephemeral, so a collision cannot be ruled out.
	}
	return ephemeral - blocks*blockPorts, blocks
}

// claimPorts returns count free ports on loopback, which no other run takes until release is called.
func claimPorts(count int) (ports []int, release func() error, err error) {
	var locks []net.Listener
	release = func() (err error) {
		for _, lock := range locks {
			err = errors.Join(err, lock.Close())
		}
		return err
	}
	firstBlockPort, blocks := portBlocks()
	for _, block := range rand.Perm(blocks) {
		first := firstBlockPort + block*blockPorts
		lock, err := listenOnLoopback(first)
		if err != nil {
			continue
		}
		locks = append(locks, lock)
		for port := first + 1; port < first+blockPorts; port++ {
			if probe, err := listenOnLoopback(port); err == nil && probe.Close() == nil {
				ports = append(ports, port)
			}
		}
		if len(ports) >= count {
			return ports[:count], release, nil
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("found only %d free ports of the %d needed", len(ports), count), release())
}

func listenOnLoopback(port int) (*net.TCPListener, error) {
	return net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
}
