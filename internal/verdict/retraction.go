package verdict

import (
	"time"

	"github.com/meridian-network/belay/api"
)

// A record may be held up on its way to the agreed log, for any length of time. The core refuses it if the chain has
// gained a block since. If the chain has not, a [safety.Retraction] makes the core refuse it.
//
// Example: a validator proves that A5 is dropped, proposes its fall, and is paused. A goes back to A5, and builds
// nothing. Another validator sees that, and records a retraction. The fall arrives a minute later, and is refused.

// lostPeerDelay is how long a retraction waits after a peer has fallen silent. That spares the log one for each chain
// that goes on building.
const lostPeerDelay = 2 * time.Second

// lastProof is when the gate last had a drop or a stray branch, and what the core then had of the chain.
// The zero lastProof is none.
type lastProof struct {
	at                            time.Time
	retractions, revision, newest uint64
	// first is the lowest block that would have fallen, or zero for a stray branch.
	first api.Block
}

// mustRetract reports whether a proof has ended, and the core would still take a record that rests on it.
// It waits MaxLag, so that a chain which flaps does not fill the log.
func (l *look) mustRetract() bool {
	last := &l.lastProof
	if len(l.drops) > 0 || len(l.strays) > 0 {
		*last = l.proofAt(l.now)
		for _, d := range l.drops {
			if last.first == noBlock || d.About.Number < last.first.Number {
				last.first = d.About
			}
		}
	}
	l.noteLostPeer()
	if l.isRefused(*last) {
		*last = lastProof{}
	}
	return !last.at.IsZero() && l.now.Sub(last.at) > MaxLag
}

func (l *look) proofAt(at time.Time) lastProof {
	a := l.agreed
	return lastProof{at: at, retractions: a.chain.Retractions(), revision: a.Revision, newest: a.newest}
}

// noteLostPeer allows for a proof that only a peer had, if that peer has fallen silent. One may also have done so while
// this validator was away.
func (l *look) noteLostPeer() {
	peers := l.settlement.Peers
	mayHaveLostOne := peers != nil && (peers.Lost.After(l.lostPeer) || l.away)
	if !mayHaveLostOne {
		return
	}
	l.lostPeer = peers.Lost
	if l.lastProof.at.IsZero() && l.agreed.Top > l.agreed.Final {
		l.lastProof = l.proofAt(l.now.Add(lostPeerDelay))
	}
}

// isRefused reports whether the core would already refuse a record that rests on a proof.
func (l *look) isRefused(proof lastProof) bool {
	c := l.agreed.chain
	retracted := proof.retractions != c.Retractions()
	gainedBlock := proof.newest != l.agreed.newest
	hasFallen := proof.revision != l.agreed.Revision && !c.Has(proof.first)
	return retracted || gainedBlock || hasFallen
}
