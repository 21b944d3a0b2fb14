package peer

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// A connection is a stranger's until its first request has shown that it is a member's. Each kind
// has room of its own, so that no stranger can keep a member out, nor one member another.
const maxStrangerConnections, maxMemberConnections = 1024, 3072

// rooms is a listener that always has room for one more connection, as it closes another for it.
type rooms struct {
	net.Listener
	// handshakes is nil without TLS, where anyone who can connect is a member.
	handshakes *handshakes

	mu sync.Mutex
	// Strangers go by their address, and members by their name.
	strangers, members room
}

type room struct {
	// guests has each owner's connections, the oldest first.
	guests       map[string][]*guest
	count, limit int
	entered      uint64
}

// guest is a connection in a room. The listener's lock guards its place there.
type guest struct {
	net.Conn
	rooms  *rooms
	room   *room // nil once it has left
	owner  string
	serial uint64
	shaking
}

func newRooms(inner net.Listener) *rooms {
	return &rooms{
		Listener:  inner,
		strangers: room{guests: map[string][]*guest{}, limit: maxStrangerConnections},
		members:   room{guests: map[string][]*guest{}, limit: maxMemberConnections},
	}
}

func (r *rooms) Accept() (net.Conn, error) {
	conn, err := r.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g, origin := &guest{Conn: conn, rooms: r}, originOf(conn.RemoteAddr())
	if r.handshakes != nil {
		g.beginHandshake(r.handshakes.accountOf(origin))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.strangers.enter(g, origin)
	return g, nil
}

// originOf returns an address, or its IPv6 network of 64 bits.
func originOf(remote net.Addr) string {
	from, _ := netip.ParseAddrPort(remote.String())
	address := from.Addr().Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address.String()
}

// enter makes room, if need be, by closing the oldest connection of the owners that have most.
func (r *room) enter(g *guest, owner string) {
	if r.count == r.limit {
		var most []*guest
		for _, guests := range r.guests {
			if len(guests) > len(most) || len(guests) == len(most) && guests[0].serial < most[0].serial {
				most = guests
			}
		}
		oldest := most[0]
		oldest.leave()
		go oldest.Close() // Closing waits for its reader to wake.
	}
	r.count++
	r.entered++
	g.room, g.owner, g.serial, r.guests[owner] = r, owner, r.entered, append(r.guests[owner], g)
}

func (g *guest) leave() {
	r := g.room
	if r == nil {
		return
	}
	if r.guests[g.owner] = slices.DeleteFunc(r.guests[g.owner], func(other *guest) bool { return other == g }); len(r.guests[g.owner]) == 0 {
		delete(r.guests, g.owner)
	}
	r.count--
	g.room = nil
}

// admit counts the connection as a member's from now on.
func (g *guest) admit(name string) {
	g.rooms.mu.Lock()
	defer g.rooms.mu.Unlock()
	if g.room == &g.rooms.strangers {
		g.leave()
		g.rooms.members.enter(g, name)
		if g.rooms.handshakes != nil {
			g.rooms.handshakes.noteMember(name, originOf(g.RemoteAddr()))
		}
	}
}

func (g *guest) Close() error {
	g.rooms.mu.Lock()
	g.leave()
	g.rooms.mu.Unlock()
	g.giveUpHandshake()
	return g.Conn.Close()
}

// guestKey finds the connection in a request's context.
type guestKey struct{}

func withGuest(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, guestKey{}, conn)
}
