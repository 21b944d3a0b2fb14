package cluster

import "sync"

// fingerprintsKept covers some seconds of records at the target load.
const fingerprintsKept = 4096

// fingerprints remembers the state's fingerprint at recent indexes.
type fingerprints struct {
	mu   sync.Mutex
	ring [fingerprintsKept]struct{ index, sum uint64 }
}

func (f *fingerprints) record(index, sum uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	slot := &f.ring[index%fingerprintsKept]
	slot.index, slot.sum = index, sum
}

// FingerprintAt returns the fingerprint that the state had at an index, if that is recent.
func (r *Replica) FingerprintAt(index uint64) (sum uint64, known bool) {
	r.fingerprints.mu.Lock()
	defer r.fingerprints.mu.Unlock()
	slot := r.fingerprints.ring[index%fingerprintsKept]
	return slot.sum, slot.index == index && index > 0
}
