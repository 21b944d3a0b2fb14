# Compares read paths: the leader is paused, which unlike a kill nobody is told of, with rollbacks and halts around it.
# Give it a link_delay of 20ms for 40 ms between sites.
name: read-path
seed: 9
duration: 50s
network: {chains: 12, block_time: 2s, users: 3000000, expiry_window: 168h}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 2000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 1.0
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 4000
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 7s, do: rollback, chain: 3, depth: 2, every: 10s, times: 4}
  - {at: 9s, do: halt, for: 500ms, every: 10s, times: 4}
  - {at: 13s, do: pause, node: leader, for: 2s, every: 10s, times: 3}
  - {at: 45s, do: pause, node: leader, for: 2s}
  - {at: 45s, do: rollback, chain: 3, depth: 2}
