# target.yaml's network with hardly any load, to measure what its chains and nodes cost. Run with --validator-cores 6 --agents.
name: target-idle
seed: 41
duration: 60s
network:
  chains: 120
  block_time: 2s
  users: 30000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 12}
traffic:
  messages_per_second: 600
  chain_skew: 0.7
  user_skew: 1.1
  other_logs_per_message: 1.0
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 600
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {cross-unsafe: 1}
  mix: {real: 1}
