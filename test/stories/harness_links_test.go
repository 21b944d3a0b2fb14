package stories

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/validator"
	"github.com/meridian-network/belay/test/loopback"
	"github.com/meridian-network/belay/test/testnet"
)

// Links between validators can be made slow, or cut. All must know a peer by one address, so that is a name, which each
// validator's process resolves in its own way: its own to its listener, and another's to the link between the two.

const (
	// linkedHost has the second and third bytes of the cluster's addresses, and the validator's place.
	linkedHost = "peer-%d-%d-%d.test."
	peerPort   = ":19652"
	maxLinked  = 15
)

func linkAddress(second, third, from, to int) net.IP {
	return net.IPv4(127, byte(second), byte(third), byte(1+from*maxLinked+to)).To4()
}

// linksResolver gives the address of a name, for the validator whose own peer address it is given. It is nil unless that has links.
func linksResolver(own string) func(name string) net.IP {
	var second, third, from int
	if _, err := fmt.Sscanf(own, linkedHost, &second, &third, &from); err != nil {
		return nil
	}
	return func(name string) net.IP {
		var to int
		_, _ = fmt.Sscanf(name, "peer-%d-%d-%d", new(int), new(int), &to)
		return linkAddress(second, third, from, to)
	}
}

// resolveLinks is called in a validator's process. It does nothing unless that has links.
func resolveLinks(own string) {
	resolve := linksResolver(own)
	if resolve == nil {
		return
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asker, server := net.Pipe()
		go answerDNS(server, resolve)
		return asker, nil
	}}
}

// answerDNS answers one query on a stream, by the first label of its name.
func answerDNS(conn net.Conn, address func(label string) net.IP) {
	const headerBytes, typeA = 12, 1
	defer conn.Close()
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	name := query[headerBytes:]
	question := name[:slices.Index(name, 0)+5]
	reply := slices.Concat(query[:2], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, question)
	if binary.BigEndian.Uint16(question[len(question)-4:]) == typeA {
		reply[7] = 1
		reply = slices.Concat(reply, []byte{0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4}, address(string(name[1:1+name[0]])))
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

// way is one direction between two validators, whichever of them has dialled. It loses nothing, and keeps the order.
type way struct {
	delay atomic.Int64
	cut   atomic.Bool
	// repliesLate has each reply to a request take a minute. The streams, with their heartbeats, go on.
	repliesLate atomic.Bool
	// listener takes the connections that the sender dials.
	listener net.Listener
}

// links has the ways between some validators, by sender and receiver.
type links map[[2]*node]*way

// foundLinked configures some voters and then some readers, with a link between each two.
func (n *network) foundLinked(voters, readers int) (all []*node, between links) {
	if os.Getenv("BELAY_BIN") != "" {
		n.t.Fatal("only this test binary resolves the links' names, and another program would ask the machine's name server")
	}
	var second, third int
	_, err := fmt.Sscanf(loopback.Subnet(n.t), "127.%d.%d.", &second, &third)
	must(n.t, err)
	for k := range voters + readers {
		v := n.configure(fmt.Sprintf("validator-%d", k))
		v.config.Listen.Peer, v.config.InsecurePeers = fmt.Sprintf(linkedHost, second, third, k)+peerPort, true
		if all = append(all, v); k < voters {
			n.voters = append(n.voters, config.Voter{Name: v.config.Name, Peer: v.config.Listen.Peer})
		}
	}
	between = links{}
	for _, v := range all {
		if v.config.Voters = n.voters; !v.config.Reader() {
			must(n.t, validator.Found(v.config))
		}
		for _, other := range all {
			between[[2]*node{v, other}] = new(way)
		}
	}
	for i, from := range all {
		for k, to := range all {
			if i != k {
				n.link(linkAddress(second, third, i, k), linkAddress(second, third, k, k), between[[2]*node{from, to}], between[[2]*node{to, from}])
			}
		}
	}
	return all, between
}

// link passes the connections to one address on to another.
func (n *network) link(at, to net.IP, there, back *way) {
	listener, err := testnet.Listen(at.String() + peerPort)
	must(n.t, err)
	there.listener = listener
	n.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			called, err := testnet.Dial(to.String() + peerPort)
			if err != nil {
				_ = caller.Close()
				continue
			}
			go there.carry(n.t.Context(), caller, called)
			go back.carry(n.t.Context(), called, caller)
		}
	}()
}

func (w *way) carry(ctx context.Context, from, to net.Conn) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1<<12)
	go func() {
		defer close(pieces)
		for buffer := make([]byte, 32<<10); ; {
			read, err := from.Read(buffer)
			if err != nil {
				return
			}
			delay := time.Duration(w.delay.Load())
			if w.repliesLate.Load() && bytes.HasPrefix(buffer[:read], []byte("HTTP/")) {
				delay = time.Minute
			}
			pieces <- piece{slices.Clone(buffer[:read]), time.Now().Add(delay)}
		}
	}()
	defer to.Close()
	for p := range pieces {
		for ok := sleep.For(ctx, time.Until(p.due)); ok && w.cut.Load(); {
			ok = sleep.For(ctx, lookPace)
		}
		_, _ = to.Write(p.data) // The other direction ends the link.
	}
}

// slow delays all that goes between a validator and some others, by so much each way.
func (l links) slow(by time.Duration, v *node, others ...*node) {
	for _, other := range others {
		l[[2]*node{v, other}].delay.Store(int64(by))
		l[[2]*node{other, v}].delay.Store(int64(by))
	}
}

// slowToReach delays what some validators send to another. The delay grows in steps, as a long silence would end their streams.
func (l links) slowToReach(by time.Duration, v *node, others ...*node) {
	const step = 100 * time.Millisecond
	for delay := step; delay <= by; delay += step {
		for _, other := range others {
			l[[2]*node{other, v}].delay.Store(int64(delay))
		}
		time.Sleep(step)
	}
}

// sever holds all that goes between two validators.
func (l links) sever(a, b *node) {
	l[[2]*node{a, b}].cut.Store(true)
	l[[2]*node{b, a}].cut.Store(true)
}

// reject has one validator's new connections to another refused for good, as by a firewall.
func (l links) reject(from, to *node) { _ = l[[2]*node{from, to}].listener.Close() }

func (l links) mend(a, b *node) {
	l[[2]*node{a, b}].cut.Store(false)
	l[[2]*node{b, a}].cut.Store(false)
}

// leaderFirst returns some voters, once they all name one leader, with that one first.
func leaderFirst(voters []*node) (sorted []*node) {
	waitFor(voters[0].t, "a leader", func() bool {
		var names []string
		for _, v := range voters {
			node, _ := v.client.Node(v.t.Context())
			names = append(names, node.Leader)
		}
		k := slices.IndexFunc(voters, func(v *node) bool { return v.config.Name == names[0] })
		if k >= 0 {
			sorted = slices.Concat(voters[k:], voters[:k])
		}
		return k >= 0 && len(slices.Compact(names)) == 1
	})
	return sorted
}
