# Many rollbacks under a light load, to time the cascade itself. Run it as it is, and with announce_rewinds: false.
name: cascades
seed: 31
duration: 70s
network:
  chains: 6
  block_time: 2s
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic: {messages_per_second: 2000, accept_at: cross-unsafe}
checks: {per_second: 1000}
events:
  - {at: 9s, do: rollback, chain: 1, depth: 2, every: 8s, times: 8}
  - {at: 13s, do: rollback, chain: 3, depth: 2, every: 8s, times: 7}
