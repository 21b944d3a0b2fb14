# 120 chains have 12 hours of unposted blocks, and one rolls them all back, which undoes every chain's.
# The chains spend the first hour building those 2.6 million blocks, and the second building them again. So each has few messages.
name: unposted-hours
seed: 71
duration: 2h
network:
  chains: 120
  block_time: 2s
  unposted: 12h
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 61m, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic: {messages_per_second: 240, chain_skew: 0, accept_at: cross-unsafe}
checks: {per_second: 500}
events:
  - {at: 1h, do: rollback, chain: 3, depth: 21600}
