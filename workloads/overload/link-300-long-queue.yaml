# As link-300, but the links queue for 2 s and lose nothing.
name: link-300-long-queue
seed: 12
duration: 76s
network: {chains: 12, users: 3000000, announce_rewinds: true, nodes: {per_chain: 3, settlement: 3, lag: 30ms}}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, entry_points: 3}
traffic:
  messages_per_second: 10000
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
checks:
  per_second: 300
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 11s, do: narrow_link, node: validator-0, mbit: 62, queue: 2s, for: 40s}
  - {at: 11s, do: narrow_link, node: validator-1, mbit: 62, queue: 2s, for: 40s}
  - {at: 11s, do: narrow_link, node: validator-2, mbit: 62, queue: 2s, for: 40s}
  - {at: 31s, do: halt, for: 100ms, every: 14s, times: 2}
