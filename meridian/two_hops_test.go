package main

import "testing"

// Only the first voter hears chain 1, and only the third hears settlement. Each reaches the second, so all have a quorum, but they do not reach each other.
const twoHops = `
name: two-hops
seed: 1
duration: 45s
network: {chains: 3, block_time: 2s, users: 10000}
settlement: {block_time: 12s, batch_interval: 60s, finality_delay: 120s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic: {messages_per_second: 100, accept_at: cross-unsafe, sources: {0: [1], 2: [1]}}
checks: {per_second: 50}
events:
  - {at: 10s, do: partition, sides: [[validator-0], [validator-2]], for: 32s}
  - {at: 10s, do: partition, sides: [[validator-0, validator-1], [settlement]], for: 32s}
  - {at: 10s, do: partition, sides: [[validator-1, validator-2], [chain-1]], for: 32s}
  - {at: 16s, do: rollback, chain: 1, depth: 5}
`

func TestARollbackIsReportedThoughSettlementIsHeardOnlyTwoHopsAway(t *testing.T) {
	wantFaultsSurvived(t, twoHops)
}
