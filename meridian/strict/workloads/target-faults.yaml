# The target's load, while a validator, agents and nodes fail. It needs a whole machine, so `make promises` leaves it out.
name: target-faults
seed: 91021
duration: 60s
network:
  chains: 120
  block_time: 2s
  users: 30000000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 6s, batch_interval: 12s, finality_delay: 18s} # so that blocks become final within the run
cluster: {voters: 3, readers: 0, entry_points: 12}
traffic:
  messages_per_second: 400000
  chain_skew: 0.7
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
  - {at: 9s, do: kill, node: agent-9, for: 8s}
  - {at: 11s, do: kill, node: chain-0-replica-0, for: 8s}
  - {at: 13s, do: rollback, chain: 9, depth: 3}
  - {at: 22s, do: pause, node: agent-1, for: 5s}
  - {at: 27s, do: halt, for: 5s}
  - {at: 37s, do: kill, node: chain-40, for: 2s}
  - {at: 47s, do: kill, node: leader, for: 6s, disk: keep}
  - {at: 47s, do: rollback, chain: 2, depth: 2}
