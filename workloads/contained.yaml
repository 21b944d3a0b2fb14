# The smallest chain's routes ask for cross-safe. It rolls back, and later falls silent, and costs the others nothing.
# It has no same-timestamp messages, since those bypass a route's level. Run with --validator-cores 2.
name: contained
seed: 50207
duration: 120s
network: {chains: 12, block_time: 2s, users: 3000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  other_logs_per_message: 1.0
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0
  accept_at: cross-unsafe
  logs_per_transaction: 1
checks:
  per_second: 40000
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 0s, do: set_route, from: 11, min_level: cross-safe}
  - {at: 41s, do: rollback, chain: 11, depth: 4}
  - {at: 51s, do: kill, node: chain-11, for: 50s}
