# One chain's waiting blocks took memory without bound

**Found by** a model that was testing large and bad input.

**How it showed.** Blocks with 100,000 messages each took every validator to 2.5 GB: after 400 blocks if one message waited, and after 220 if all had the timestamp of a waiting source.

**Cause.** A waiting block kept all its messages, but only the unmatched ones were counted. And each same-timestamp message was an edge in the agreed state, with no bound.

**Cure.** `internal/ingest/digest/holdings.go` counts all that a block keeps. A crowded chain's blocks forget what has matched, and are read again if a declaration needs it.
Beyond 1,048,576 edges in a chain, a message gives its link and waits. Later blocks' edges never hold up the lowest undecided block, so its ring can rise. Under rules 3, a tangle that rises drops the edges of blocks with over 64.

**Tests.** None yet in the repository.

**Cost.** A ring that needs more edges than that from several blocks of one chain does not rise. A chain that is catching up reads fewer large blocks at once.

**Open.** In the first case the live heap still grew by about 0.5 MB a block over 300 blocks, where it had grown by 3.4 MB. That is untraced.
