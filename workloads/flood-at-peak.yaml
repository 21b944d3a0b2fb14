# An anonymous flood of checks at seven times peak, while a chain is cut off, messages come in a burst, and a chain
# rolls back. Run with --validator-cores 4.
name: flood-at-peak
seed: 63
duration: 36s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 1.0
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  accept_at: cross-unsafe
checks:
  per_second: 40000
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 8s, do: flood, with: checks, factor: 7, for: 24s}
  - {at: 10s, do: partition, sides: [[chain-9], [others]], for: 8s}
  - {at: 14s, do: burst, factor: 3, of: messages, for: 12s}
  - {at: 23s, do: rollback, chain: 3, depth: 4}
