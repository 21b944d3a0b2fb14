# Load and rollbacks all through a change of every kind to the members.
name: members
seed: 1
duration: 45s
network: {chains: 3, block_time: 1s}
settlement: {block_time: 2s, batch_interval: 8s, finality_delay: 6s}
cluster: {voters: 3, readers: 2, entry_points: 1}
traffic: {messages_per_second: 100}
checks: {per_second: 200}
events:
  - {at: 3s, do: rollback, chain: 1, depth: 2, every: 2s, times: 21}
