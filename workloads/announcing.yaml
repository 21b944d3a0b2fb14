# Rollbacks at every depth and moment, with three nodes a chain. Run it as it is, and with announce_rewinds: false.
name: announcing
seed: 21
duration: 150s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic: {messages_per_second: 10000, chain_skew: 1.0, user_skew: 1.1, same_timestamp_share: 0.01, accept_at: cross-unsafe}
checks: {per_second: 5000, key_skew: 1.1}
events:
  - {at: 13s, do: rollback, chain: 3, depth: 5, every: 30s, times: 5}     # between blocks
  - {at: 20.06s, do: rollback, chain: 0, depth: 1, every: 30s, times: 5}  # while its consumers are being digested
  - {at: 27.92s, do: rollback, chain: 1, depth: 2, every: 30s, times: 4}  # just before they are sealed
