# Routes are given levels, lifted and halted, while voters lose their disks, pause, are cut off and all restart.
name: routes
seed: 91077
duration: 150s
network: {chains: 12, block_time: 2s, users: 3000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 1, entry_points: 3}
traffic:
  messages_per_second: 4000
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 4000
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.75, cross-safe: 0.1, finalized: 0.05}
  mix: {real: 0.92, forged: 0.02, future: 0.01, rolled_back: 0.04, expired: 0.005, malformed: 0.005}
events:
  - {at: 5s, do: set_route, from: 1, min_level: cross-safe}
  - {at: 6s, do: kill, node: leader, for: 4s, disk: empty}
  - {at: 20s, do: pause, node: leader, for: 9s}
  - {at: 21s, do: set_route, from: 0, to: 2, min_level: finalized, via: follower}
  - {at: 22s, do: halt, from: 3, to: 0, for: 12s, via: follower}
  - {at: 40s, do: partition, sides: [[leader, entry-0, chain-3], [others]], for: 14s}
  - {at: 43s, do: set_route, to: 3, min_level: cross-safe, via: follower}
  - {at: 44s, do: halt, to: 4, for: 8s, via: follower}
  - {at: 45s, do: rollback, chain: 1, depth: 3}
  - {at: 65s, do: set_route, min_level: cross-unsafe}
  - {at: 70s, do: halt, from: 2, for: 28s}
  - {at: 73s, do: kill, node: validator-0, for: 5s, disk: old}
  - {at: 73s, do: kill, node: validator-1, for: 3s, disk: empty}
  - {at: 73s, do: kill, node: validator-2, for: 8s, disk: keep}
  - {at: 105s, do: set_route, from: 1, min_level: local-unsafe}
  - {at: 110s, do: cycle, chains: [0, 2, 3], circular: false}
  - {at: 125s, do: settlement_reorg, depth: 2}
  - {at: 135s, do: set_route, from: 0, to: 2, min_level: cross-safe}
