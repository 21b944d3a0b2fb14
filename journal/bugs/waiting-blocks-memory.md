# One chain's waiting blocks took memory without bound

**Found by** a model that was testing large and bad input.

**How it showed.** Blocks with 100,000 messages each took every validator to 2.5 GB: after 400 blocks if one message waited, and after 220 if all had the timestamp of a waiting source.

**Cause.** A waiting block kept all its messages, but only the unmatched ones were counted. And each same-timestamp message was an edge in the agreed state, with no bound.

**Cure.** `internal/ingest/digest/holdings.go` counts all that a block keeps. A crowded chain's blocks forget what has matched, and are read again if a declaration needs it.
Beyond 1,048,576 edges in a chain, a message gives its link and waits (`internal/safety/edge_room.go`). Later blocks' edges never hold up the lowest undecided block.
A block whose logs come only after those of complete blocks can be on no cycle, so its edges make room. A sound ring of any size therefore rises. Invalid blocks, and a tangle that rises, drop their edges unless they have 64 or fewer.
Edges are dropped only under rules 3. Until an upgrade has activated those, a ring still rises, but its edges have no bound.

**Failed tries.**

- A plain bound on edges kept a sound ring with more than that from ever rising.
- Counting a block that had just been read among those that wait made the others let go of their one waiting message. They were read again without end: 100 blocks took 212 s, where they now take 13 s.
- A block let go if all blocks together held too many messages. That made room, so it was read again at once, ahead of new blocks. It now lets go only if the others hold too many. By reading, 659892ff has that loop too.

**Tests.** `TestBlocksWithOneWaitingMessageKeepABoundedNumberOfTheOthers`, `TestAMessageWithNoRoomForItsEdgeGivesItsLinkAndWaits`, `TestABlockThatLetsGoIsNotReadAgainAtOnce`,
`TestASoundRingRisesThoughItHasMoreEdgesThanThereIsRoomFor`, `TestEdgesThatMayYetCloseACycleMakeNoRoom`. The vast ring was tried only in the core.
Three real voters, each capped at 2.6 GB, took ten times the first cases: 4,000 blocks with one waiting message, and 2,200 of one timestamp. In one run of each, none passed 1,020 MB.

**Cost.** Beyond the bound, a ring is read one block at a time, and a cycle in it is found only when its blocks have their turn. A chain that is catching up reads fewer large blocks at once.
