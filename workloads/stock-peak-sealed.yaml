# stock-peak.yaml, where each chain seals through its agent, which declares its links. Such a chain consumes no message
# of its own timestamp. Run with --validator-cores 4 --agents.
name: stock-peak-sealed
seed: 42
duration: 150s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  micros_per_log: 7
  engine_api: true
  derived: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]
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
  - {at: 20.06s, do: rollback, chain: 3, depth: 5, every: 30s, times: 5}
  - {at: 36.15s, do: rollback, chain: 0, depth: 1, every: 60s, times: 2}
  - {at: 30s, do: kill, node: chain-0-replica-0, for: 15s, behind: 10, catch_up: 5s}
  - {at: 62s, do: kill, node: settlement-replica-0, for: 30s}
  - {at: 80.05s, do: pause, node: leader, for: 8s}
  - {at: 110.05s, do: kill, node: leader, for: 15s, disk: keep}
