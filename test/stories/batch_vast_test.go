//go:build !race

// This story serves a reply of 100 MB. Under the race detector, the test's own node is too slow for that on a busy machine.

package stories

import (
	"encoding/binary"
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

// With the least memory that may be configured two chains are enough, where the default would need seven. The junk extends nothing.
func TestBatch_VastBatchesOfSeveralChainsInOneBlockStopNoOtherChain(t *testing.T) {
	n := newNetwork(heavy(t))
	v := n.configure("validator-0")
	v.config.Limits.MemoryMB = 256
	v.start()
	c1 := n.C.Add(hello)
	v.shows("cross-unsafe", c1)

	const hashes = 1 << 18
	var batches []chaintest.Log
	for _, c := range []*chain{n.A, n.B} {
		vast := post(c.Head().Child().Child())
		vast.Data = append(binary.BigEndian.AppendUint64(vast.Data[:120], hashes), make([]byte, 32*hashes)...)
		batches = append(batches, vast, vast, vast)
	}
	n.S.Add(batches...)
	n.S.Add(post(c1))
	v.reachesIn(patience, "cross-safe", c1)
	v.says(n.C.Add(hello).Message(0), "valid cross-unsafe")
}
