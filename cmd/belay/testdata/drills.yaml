# Chains for other clusters to follow. Nobody consumes from the last, so it can be added later.
name: drills
duration: 1h
network: {chains: 3, block_time: 1s}
settlement: {block_time: 1s, batch_interval: 3s, finality_delay: 5s}
cluster: {voters: 1, entry_points: 1}
traffic:
  messages_per_second: 60
  sources: {0: [1], 1: [0], 2: [0, 1]}
checks: {per_second: 10}
