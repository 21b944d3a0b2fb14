# The brief's load, while validators, agents and nodes fail. Run with --agents.
name: peak-all-faults
seed: 91020
duration: 100s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 4s, batch_interval: 12s, finality_delay: 24s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 40000
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.75, cross-safe: 0.1, finalized: 0.05}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 12s, do: kill, node: agent-0, for: 8s}
  - {at: 15s, do: rollback, chain: 0, depth: 3}
  - {at: 24s, do: kill, node: chain-1-replica-0, for: 8s}
  - {at: 25s, do: lie, node: chain-2-replica-1, how: fork, for: 8s}
  - {at: 27s, do: pause, node: agent-1, for: 6s}
  - {at: 29s, do: rollback, chain: 1, depth: 2}
  - {at: 41s, do: kill, node: leader, for: 6s, disk: empty}
  - {at: 41s, do: rollback, chain: 3, depth: 3}
  - {at: 53s, do: pause, node: settlement-replica-0, for: 8s}
  - {at: 55s, do: forge, chain: 5}
  - {at: 63s, do: kill, node: chain-4, for: 3s}
  - {at: 74s, do: partition, sides: [[follower], [others]], for: 8s}
  - {at: 75s, do: halt, for: 5s}
  - {at: 77s, do: rollback, chain: 2, depth: 2, sent: true}
  - {at: 86s, do: partition, sides: [[agent-2], [chain-2]], for: 6s}
  - {at: 89s, do: rollback, chain: 2, depth: 2}
