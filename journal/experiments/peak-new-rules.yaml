# Peak, with what came after 12f1ce31: derived chains, nodes that trail, least ages and streams of blocks.
# Run with --agents, and with agreed-recorder.py beside it.
name: peak-new-rules
seed: 81101
duration: 150s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  derived: [1, 3, 5, 7]
settlement: {block_time: 4s, batch_interval: 16s, finality_delay: 24s}
cluster: {voters: 3, readers: 1, entry_points: 3, followers: true}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 40000
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.7, cross-safe: 0.15, finalized: 0.05}
  mix: {real: 0.92, forged: 0.03, future: 0.01, rolled_back: 0.03, expired: 0.005, malformed: 0.005}
events:
  - {at: 2s, do: set_route, to: 4, min_age: 6s}
  - {at: 10s, do: lag, node: chain-0-replica-0, delay: 3s, for: 14s}
  - {at: 10s, do: lag, node: chain-0-replica-1, delay: 5s, for: 14s}
  - {at: 17s, do: rollback, chain: 0, depth: 2}
  - {at: 17s, do: kill, node: leader, for: 5s, disk: old}
  - {at: 34s, do: reset, node: chain-1, for: 8s}
  - {at: 35s, do: lie, node: chain-1-replica-0, how: finality, for: 10s}
  - {at: 37s, do: rollback, chain: 1, depth: 3}
  - {at: 38s, do: pause, node: leader, for: 6s}
  - {at: 52s, do: set_route, from: 2, min_age: 4s}
  - {at: 53s, do: kill, node: follower, for: 4s, disk: empty}
  - {at: 55s, do: forge, chain: 3}
  - {at: 56s, do: kill, node: agent-0, for: 6s}
  - {at: 68s, do: partition, sides: [[leader, entry-0], [others]], for: 9s}
  - {at: 70s, do: rollback, chain: 2, depth: 4}
  - {at: 71s, do: halt, for: 4s, via: follower}
  - {at: 86s, do: lag, node: settlement-replica-0, delay: 6s, for: 14s}
  - {at: 88s, do: settlement_reorg, depth: 2}
  - {at: 89s, do: kill, node: leader, for: 4s, disk: damaged}
  - {at: 104s, do: freeze, node: chain-2-replica-0, for: 14s}
  - {at: 104s, do: freeze, node: chain-2-replica-1, for: 14s}
  - {at: 107s, do: rollback, chain: 2, depth: 2}
  - {at: 128s, do: kill, node: validator-0, for: 2s, disk: keep}
  - {at: 128s, do: kill, node: validator-1, for: 2s, disk: old}
  - {at: 128s, do: kill, node: validator-2, for: 3s, disk: keep}
  - {at: 129s, do: rollback, chain: 5, depth: 3}
  - {at: 142s, do: lie, node: chain-0-replica-0, how: receipts, for: 6s}
  - {at: 143s, do: forge, chain: 6}
