# As one-slow-link-forgery.yaml, with other kinds of slowness in turn. Run with --validator-cores 1.
name: one-slow-each-way
seed: 50117
duration: 100s
network: {chains: 4, block_time: 2s, users: 3000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 1, entry_points: 1}
traffic:
  messages_per_second: 12000
  other_logs_per_message: 1.0
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
  logs_per_transaction: 1
checks:
  per_second: 500
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 3s, do: forge, chain: 0}
  - {at: 6s, do: slow_link, node: leader, delay: 80ms, for: 20s}
  - {at: 28s, do: slow_link, node: reader-0, delay: 150ms, for: 22s}
  - {at: 60s, do: slow_cpu, node: leader, share: 0.9, for: 38s}
  - {at: 21s, do: forge, chain: 0, every: 16s}
  - {at: 31s, do: rollback, chain: 1, depth: 2, every: 16s}
