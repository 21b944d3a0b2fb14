# Peak's ingest with no events and few checks of its own, for `meridian capacity` to load.
# That takes the ages, skews and forged share of its checks from here.
# It has three voters, as a sole one polls for every check, and hashes every block twice itself.
name: capacity
seed: 8
duration: 330s
network: {chains: 12, block_time: 2s, users: 3000000, expiry_window: 168h}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic:
  messages_per_second: 40000
  chain_skew: 1.0
  user_skew: 1.1
  other_logs_per_message: 1.0
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
checks:
  per_second: 200
  key_skew: 1.1
  mix: {real: 0.98, forged: 0.02}
