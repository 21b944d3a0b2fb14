package stories

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

// withNoRoomAnywhere begins a story with no archive, in which no disk takes A's logs. A1 and its consumer have final batches.
func withNoRoomAnywhere(t *testing.T, count int) (n *network, voters []*node, makeRoom []func(), source, consumer *block) {
	n = newNetwork(t)
	voters = n.found(count)
	start(voters...)
	first := n.C.Add(hello)
	for _, v := range voters {
		v.says(first.Message(0), "valid cross-unsafe")
	}
	for _, v := range voters {
		v.stop()
		makeRoom = append(makeRoom, v.hasNoRoomFor(n.A))
	}
	launchAll(voters...)
	source, consumer = n.pair()
	other := n.C.Add(hello)
	n.S.Finalize(n.S.Add(post(source), post(consumer), post(first, other)))
	v := voters[0]
	v.shows("finalized", other)
	v.neverShows(3*time.Second, "finalized", source)
	v.listsTrouble(api.TroubleKind(api.ProblemAwaitsDisk), "until some voter's disk")
	v.shows("cross-safe", source, consumer)
	v.says(source.Message(0), "valid cross-safe")
	return n, voters, makeRoom, source, consumer
}

// There is no archive, and the only disk takes none of A's logs. The block may be finalized only if its logs will last.
func TestArchive_WithNoneNoFinalizedLogIsOnlyInMemory(t *testing.T) {
	n, voters, makeRoom, source, consumer := withNoRoomAnywhere(t, 1)
	v := voters[0]
	v.stop()
	refusesAll(v.endpoints[n.A])
	v.start().neverShows(5*time.Second, "finalized", source)
	v.withholds(source.Message(0))
	makeRoom[0]()
	v.neverShows(3*time.Second, "finalized", source)

	v.endpoints[n.A].Heal()
	v.reachesIn(10*time.Second, "finalized", source, consumer)
	v.stop()
	refusesAll(v.endpoints[n.A])
	v.start().shows("finalized", source)
	v.hasNotLost(source.Message(0))
}

// A dies while its logs are only in memory. One disk then has room, and the others stay full.
func TestArchive_WithNoneOneDiskWithRoomSavesADeadChainsLogs(t *testing.T) {
	n, voters, makeRoom, source, consumer := withNoRoomAnywhere(t, 3)
	for _, v := range voters {
		refusesAll(v.endpoints[n.A])
	}
	succeeds(t, "the abandon", func() error { return voters[0].abandon(n.A) })
	voters[0].neverShows(5*time.Second, "finalized", source)
	makeRoom[2]()
	voters[0].reachesIn(10*time.Second, "finalized", source, consumer)
	for _, v := range voters {
		v.stop()
	}
	launchAll(voters...)
	voters[2].shows("finalized", source)
	voters[2].hasNotLost(source.Message(0))
}

// An operator may remove a reader at any time.
func TestArchive_WithNoneAReadersDiskLetsNoBlockBeFinalized(t *testing.T) {
	n, voters, makeRoom, source, consumer := withNoRoomAnywhere(t, 3)
	reader := n.configure("reader").start()
	reader.says(source.Message(0), "valid cross-safe")
	voters[0].neverShows(15*time.Second, "finalized", source)
	reader.tellsOf(api.TroubleKind(api.ProblemAwaitsDisk), "voter's disk")
	makeRoom[2]()
	voters[0].reachesIn(10*time.Second, "finalized", source, consumer)
}

func TestArchive_WithNoneOneFullDiskDelaysNoFinality(t *testing.T) {
	n, voters := threeVoters(t)
	full := voters[0]
	full.says(n.C.Add(hello).Message(0), "valid cross-unsafe")
	full.stop()
	full.hasNoRoomFor(n.A)
	full.start()
	full.reachesIn(10*time.Second, "finalized", n.finalize(3, hello)...)
}
