# What `make demo` runs: light enough for two cores. `meridian up` plays the events again every minute.
name: demo
seed: 1
duration: 60s
network:
  chains: 12
  block_time: 2s
  users: 100000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 4s, batch_interval: 20s, finality_delay: 20s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 200
  chain_skew: 0.5
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  # A rollback on chain 0 spreads hop by hop. Chains 10 and 11 never notice.
  sources: {0: [9], 1: [0], 2: [0], 3: [0], 4: [1, 2], 5: [2, 10], 6: [3], 7: [4, 5], 8: [6], 9: [4, 8], 10: [11], 11: [10]}
checks:
  per_second: 200
  messages_per_check: {1: 0.97, 8: 0.03}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 15s, do: rollback, chain: 0, depth: 5}
  - {at: 33s, do: forge, chain: 3}
  - {at: 51s, do: rollback, chain: 2, depth: 3}
