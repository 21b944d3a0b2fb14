# Three chains in a line, and one apart. Nothing is posted, so any block can be rolled back.
name: line
duration: 1h
network: {chains: 4, block_time: 1s}
settlement: {block_time: 2s, batch_interval: 1h}
cluster: {voters: 3, entry_points: 1}
traffic:
  messages_per_second: 40
  sources: {0: [], 1: [0], 2: [1], 3: []}
checks: {per_second: 10}
events:
  - {at: 0s, do: ignore_notices, chain: 2, for: 30m}
