package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	// narrowMTU is that of a host whose link may be narrowed. With the usual one, a queue would hold a few packets.
	narrowMTU = 9000
	// narrowBurst is how much of its time an idle link saves up. With less, it would lose what its timer is late by.
	narrowBurst = 2 * time.Millisecond
)

// Width is what a link carries in each direction.
type Width struct {
	BytesPerSecond float64
	// Queue is how long the link takes to empty its full queue. A packet that finds it full is dropped.
	Queue time.Duration
}

// AllowNarrowing gives the host ordinary packets. It must be called before the host has any connection.
func (h *Host) AllowNarrowing() error {
	return h.do(func() error {
		inner, err := netlink.LinkByName(innerDevice)
		if err != nil {
			return err
		}
		return netlink.LinkSetMTU(inner, narrowMTU)
	})
}

// Narrow holds all that a host sends, and all that it receives, to a width until heal is called. Unlike the other
// faults, it hits the caller's own traffic too. Where several overlap, the narrowest is in force.
func (n *Network) Narrow(h *Host, w Width) (heal func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h.widths = append(h.widths, w)
	return func() error {
		n.mu.Lock()
		defer n.mu.Unlock()
		i := slices.Index(h.widths, w)
		h.widths = slices.Delete(h.widths, i, i+1)
		return h.shape()
	}, h.shape()
}

func (h *Host) shape() error {
	err := errors.Join(shape(h.device, h.widths), h.do(func() error { return shape(innerDevice, h.widths) }))
	if err != nil {
		return fmt.Errorf("narrow the link of %s, which needs the kernel's module sch_tbf: %w", h.Addr, err)
	}
	return nil
}

// shape holds what leaves by a device of the thread's namespace to the narrowest of some widths, if there are any.
func shape(device string, widths []Width) error {
	link, err := netlink.LinkByName(device)
	if err != nil {
		return err
	}
	bucket := &netlink.Tbf{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT,
	}}
	if len(widths) == 0 {
		return netlink.QdiscDel(bucket)
	}
	w := slices.MinFunc(widths, func(a, b Width) int { return cmp.Compare(a.BytesPerSecond, b.BytesPerSecond) })
	burst := max(w.BytesPerSecond*narrowBurst.Seconds(), 2*narrowMTU)
	bucket.Rate = uint64(w.BytesPerSecond)
	bucket.Buffer = netlink.Xmittime(bucket.Rate, uint32(burst))
	bucket.Limit = uint32(max(w.BytesPerSecond*w.Queue.Seconds(), burst))
	return netlink.QdiscReplace(bucket)
}

// Carried returns the bytes that the host has received and sent so far, with their packets' headers.
func (h *Host) Carried() (received, sent uint64, err error) {
	outer, err := netlink.LinkByName(h.device)
	if err != nil {
		return 0, 0, err
	}
	return outer.Attrs().Statistics.TxBytes, outer.Attrs().Statistics.RxBytes, nil
}

// Dial connects from inside the host, so that nothing crosses its link to reach one of its own listeners.
func (h *Host) Dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = h.do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}
