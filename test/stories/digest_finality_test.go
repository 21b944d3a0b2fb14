package stories

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/test/chaintest"
)

// servesOnce has the validators' nodes serve a block's receipts to only one request between them.
func servesOnce(b *block, validators ...*node) {
	var served atomic.Bool
	for _, v := range validators {
		v.endpoints[b.Chain].Tamper(chaintest.Receipts, func(reply string) string {
			if strings.Contains(reply, b.Hash.Hex()) && served.Swap(true) {
				return notFound(reply)
			}
			return reply
		})
	}
}

// hashedOnceAndSettled begins a story with a block that only one validator could read, and a consumer. Both batches are final.
func hashedOnceAndSettled(t *testing.T) (n *network, voters []*node, source, consumer *block) {
	n, voters = threeVoters(t)
	source = n.A.Head().Child(hello)
	servesOnce(source, voters...)
	n.A.Move(source)
	consumer, other := n.B.Add(consume(source.Message(0))), n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(source), post(consumer), post(other)))
	voters[0].shows("finalized", other)
	voters[0].listsTrouble(api.TroubleKind(api.ProblemAwaitsHashing), "until two validators have hashed it")
	voters[0].shows("cross-safe", source, consumer)
	return n, voters, source, consumer
}

func TestDigest_ABlockIsNotFinalizedUntilItHasBeenHashedTwice(t *testing.T) {
	n, voters, source, consumer := hashedOnceAndSettled(t)
	time.Sleep(time.Minute)
	voters[0].shows("cross-safe", source, consumer)
	voters[0].says(forged(source.Message(0)), "retry not-indexed")
	for _, v := range voters {
		v.endpoints[n.A].Heal()
	}
	voters[0].reachesIn(4*time.Second, "finalized", source, consumer)
	for _, v := range voters {
		v.endpoints[n.A].Tamper(chaintest.Receipts, notFound)
	}
	for _, v := range voters {
		v.says(forged(source.Message(0)), "invalid no-such-log")
	}
}

func TestDigest_FinalityAwaitsNoSecondHashingFromAChainWhoseNodesAreGone(t *testing.T) {
	n, voters, source, consumer := hashedOnceAndSettled(t)
	for _, v := range voters {
		refusesAll(v.endpoints[n.A])
	}
	voters[0].reachesIn(5*time.Second, "finalized", source, consumer)
	voters[1].stop()
	voters[1].start()
	for _, v := range voters {
		v.says(source.Message(0), "valid finalized")
		v.neverSays(2*time.Second, "invalid", forged(source.Message(0)), api.LocalUnsafe)
	}
}

// The block is older than the cluster. The validator then loses its index, and its own list of such blocks.
func TestArchive_ABlockThatWasArchivedWithOneHashingRefutesNothing(t *testing.T) {
	n := newNetwork(t)
	past := grow(n.A, 270)
	once, twice := past[100], past[101]
	v := n.configure("validator-0")
	store := shareStore(v)
	servesOnce(once, v)
	v.start().hasFilled()
	if objects := store.Objects(); len(objects) != 1 {
		t.Fatalf("the bucket has %v", objects)
	}
	v.stop()
	v.losesItsListOfBlocksHashedOnce()
	forgetPast(n, []*node{v})
	v.says(forged(twice.Message(0)), "invalid no-such-log")
	v.says(once.Message(0), "valid finalized")
	v.neverSays(2*time.Second, "invalid", forged(once.Message(0)), api.LocalUnsafe)
	v.endpoints[n.A].Heal()
	v.says(forged(once.Message(0)), "invalid no-such-log")
}

func (v *node) losesItsListOfBlocksHashedOnce() {
	must(v.t, os.Remove(filepath.Join(v.config.DataDir, "hashed-once")))
}
