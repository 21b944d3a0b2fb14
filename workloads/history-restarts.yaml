# Peak's load on a thin day of history, with 2 ms on every link, while the voters restart in turn. A fifth of the messages
# are drawn evenly from those 518,000 blocks. Archiving them over such links takes three minutes for each day.
#
#   make build bin/versitygw
#   scripts/measure.sh history-restarts --agents
name: history-restarts
seed: 15
duration: 70s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  expiry_window: 168h
  history: {span: 24h, messages_per_second: 20}
  link_delay: 2ms
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3, archive: {delay: 30ms}}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 1.0
  message_age: {fresh: 0.72, minutes: 0.08, window: 0.2}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 40000
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 16s, do: kill, node: validator-0, for: 2s, disk: keep}
  - {at: 34s, do: kill, node: validator-1, for: 2s, disk: keep}
  - {at: 52s, do: kill, node: validator-2, for: 2s, disk: keep}
