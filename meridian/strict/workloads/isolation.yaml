# The floods and the flapping chain of workloads/flood.yaml, small enough to play beside other runs.
name: isolation
seed: 91011
duration: 130s
network: {chains: 6, block_time: 2s, users: 3000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 2000
  sources: {0: [1, 2], 1: [0, 2], 2: [0, 1]}   # these three do not depend on the flapping chain
  accept_at: cross-unsafe
checks:
  per_second: 2000
  mix: {real: 0.95, forged: 0.05}
events:
  - {at: 10s, do: flood, with: checks, factor: 20, for: 15s}
  - {at: 15s, do: rollback, chain: 3, depth: 4}
  - {at: 30s, do: flood, with: reads, factor: 10, for: 15s}
  - {at: 35s, do: halt, for: 5s}
  - {at: 50s, do: flood, with: subscriptions, factor: 1, for: 15s}
  - {at: 55s, do: rollback, chain: 0, depth: 2}
  - {at: 70s, do: flood, with: connections, factor: 2, for: 15s}
  - {at: 75s, do: halt, for: 5s, via: follower}
  - {at: 90s, do: flood, with: junk, factor: 10, for: 15s}
  - {at: 95s, do: rollback, chain: 1, depth: 2}
  - {at: 112s, do: flap, chain: 5, per_second: 20, for: 15s}
