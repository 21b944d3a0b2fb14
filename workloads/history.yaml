# An index that outgrows memory: 200,000 logs a second write 3.9 GB in 20 minutes. Half of what
# blocks consume, and of what is checked, is 1 to 10 minutes old and drawn evenly. Hold each
# validator to a quarter of that or less (docs/guarantees/performance.md), and those reads go to the disk.
name: history
seed: 9
duration: 1200s
network: {chains: 12, block_time: 2s, users: 3000000, expiry_window: 168h}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 3.0
  message_age: {fresh: 0.5, minutes: 0.49, oldest: 0.01}
  same_timestamp_share: 0.01
checks:
  per_second: 10000
  key_skew: 0
  mix: {real: 0.98, forged: 0.02}
events:
  - {at: 1101s, do: kill, node: follower, for: 10s, disk: keep}
  - {at: 1141s, do: kill, node: follower, for: 10s, disk: empty}
