# target.yaml, but chain 0 has a third of the traffic: 800,000 logs a block. Run with --validator-cores 6 --agents.
name: target-hot-chain
seed: 41
duration: 180s
network:
  chains: 120
  block_time: 2s
  users: 30000000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 12}
traffic:
  messages_per_second: 400000
  chain_skew: 1.33
  user_skew: 1.1
  other_logs_per_message: 1.0
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 400000
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 21s, do: rollback, chain: 9, depth: 5, every: 30s, times: 5}
  - {at: 36.2s, do: rollback, chain: 2, depth: 1, every: 60s, times: 3}
  - {at: 70s, do: cycle, chains: [0, 17, 64, 119], circular: true}
  - {at: 111s, do: kill, node: leader, for: 20s, disk: empty}
  - {at: 166s, do: halt, for: 6s}
