# Peak's load, while validators come back with their disks and without. The report's `returns` has the times.
name: return
seed: 10
duration: 190s
network: {chains: 12, block_time: 2s, users: 3000000, expiry_window: 168h}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 1.0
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
  - {at: 61s, do: kill, node: follower, for: 10s, disk: keep}
  - {at: 91s, do: kill, node: follower, for: 10s, disk: empty}
  - {at: 121s, do: kill, node: leader, for: 10s, disk: keep}
  - {at: 151s, do: kill, node: leader, for: 10s, disk: empty}
