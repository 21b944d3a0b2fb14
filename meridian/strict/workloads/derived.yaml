# Derived chains beside others: their nodes reset, lag and are cut off, and safe blocks fall, as validators and agents fail.
name: derived
seed: 91011
duration: 110s
network:
  chains: 4
  block_time: 2s
  derived: [0, 2]
  nodes: {per_chain: 3, settlement: 1, lag: 30ms}
settlement: {block_time: 2s, batch_interval: 6s, finality_delay: 30s}
cluster: {voters: 3, readers: 0, entry_points: 2}
traffic: {messages_per_second: 2000}
checks:
  per_second: 2000
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.5, cross-safe: 0.35, finalized: 0.05}
  mix: {real: 0.9, forged: 0.02, future: 0.01, rolled_back: 0.07}
events:
  - {at: 9s, do: rollback, chain: 0, depth: 2}
  - {at: 9s, do: kill, node: leader, for: 4s, disk: empty}
  - {at: 18s, do: reset, node: chain-2, for: 8s}
  - {at: 20s, do: lag, node: chain-0-replica-0, delay: 5s, for: 10s}
  - {at: 26s, do: settlement_reorg, depth: 2}
  - {at: 34s, do: ignore_notices, chain: 2, for: 14s}
  - {at: 36s, do: rollback, chain: 1, depth: 2, reemit: 1}
  - {at: 40s, do: pause, node: leader, for: 5s}
  - {at: 56s, do: ignore_notices, chain: 0, for: 14s}
  - {at: 58s, do: rollback, chain: 3, depth: 2}
  - {at: 60s, do: kill, node: agent-0, for: 4s}
  - {at: 78s, do: settle_other_blocks, chain: 2, depth: 2}
  - {at: 90s, do: partition, sides: [[chain-0, chain-0-replica-0, chain-0-replica-1], [validator-0, validator-1]], for: 10s}
  - {at: 93s, do: rollback, chain: 0, depth: 2}
  - {at: 102s, do: halt, for: 4s}
