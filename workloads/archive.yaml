# Peak's load on a week of history: 500 million logs, 9 GB in a store that takes 30 ms. A fifth of the
# messages, consumed and checked alike, are drawn evenly from the whole week. At the end a validator loses its disk.
# Each disk has room for its share of the week, but not for the whole. The run needs 35 GB. With a budget of 800, the store serves nearly all.
#
#   make build bin/versitygw
#   bin/meridian run workloads/archive.yaml --out runs/archive --validator-cores 4 --tuning '{index_budget_mb: 8000}'
name: archive
seed: 14
duration: 90s
network:
  chains: 12
  block_time: 2s
  users: 3000000
  expiry_window: 168h
  history: {span: 168h, messages_per_second: 415}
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
  - {at: 85s, do: kill, node: follower, for: 3s, disk: empty}
