# regions.yaml with 10 ms (a round trip) between the regions, which keeps a check within 50 ms. Run with --agents.
name: regions-near
seed: 70
duration: 60s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  region_delay: 5ms
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 1.0
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 40000
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 9s, do: rollback, chain: 3, depth: 3}
  - {at: 15s, do: rollback, chain: 4, depth: 3}
  - {at: 21s, do: rollback, chain: 5, depth: 3}
  - {at: 26.99s, do: partition, sides: [[follower], [others]], for: 8s}
  - {at: 27s, do: rollback, chain: 3, depth: 3}
  - {at: 46.99s, do: partition, sides: [[leader], [others]], for: 8s}
  - {at: 47s, do: rollback, chain: 4, depth: 3}
