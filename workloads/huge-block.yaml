# Blocks of 400,000 logs, each in a transaction of its own. They are far apart, so that freshness_ms times each by itself.
name: huge-block
seed: 18
duration: 60s
network: {chains: 1, block_time: 10s, users: 3000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 1}
traffic:
  messages_per_second: 13334
  other_logs_per_message: 1.0
  logs_per_transaction: 1
checks:
  per_second: 1000
