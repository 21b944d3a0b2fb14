# The smallest chain dies with all its nodes, for a minute. Run it as it is, and without abandon_after.
name: dead-chain
seed: 22
duration: 120s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3, abandon_after: 3s}
traffic: {messages_per_second: 4000, chain_skew: 1.0, user_skew: 1.1, same_timestamp_share: 0.01, accept_at: cross-unsafe}
checks: {per_second: 2000, key_skew: 1.1}
events:
  - {at: 45s, do: kill, node: chain-11, for: 60s}
  - {at: 45s, do: kill, node: chain-11-replica-0, for: 60s}
  - {at: 45s, do: kill, node: chain-11-replica-1, for: 60s}
