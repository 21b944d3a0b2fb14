# Every voter is down for 3 s at peak. See journal/slow-checks.md. Run with --validator-cores 3.
name: every-voter-down
seed: 91004
duration: 30s
network: {chains: 12, block_time: 2s, users: 4000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 40000
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 40000
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.75, cross-safe: 0.1, finalized: 0.05}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 15s, do: kill, node: validator-0, for: 3s}
  - {at: 15s, do: kill, node: validator-1, for: 3s}
  - {at: 15s, do: kill, node: validator-2, for: 3s}
