# 120 chains have ten minutes of unposted blocks, and one rolls that much back.
# The aim is 12 hours, which the judge cannot get through. See journal/unposted-hours.md.
name: unposted
seed: 71
duration: 150s
network:
  chains: 120
  block_time: 2s
  unposted: 10m
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 140s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic: {messages_per_second: 240, chain_skew: 0, accept_at: cross-unsafe}
checks: {per_second: 500}
events:
  - {at: 131s, do: rollback, chain: 3, depth: 300}
