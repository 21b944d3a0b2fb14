# An hour at moderate load, to show what grows. The expiry window is crossed twenty times.
# validator-0 is never restarted, so that nothing it leaks is swept away. scripts/soak.sh samples it.
name: soak
seed: 7
duration: 3600s
network: {chains: 8, block_time: 1s, users: 300000, expiry_window: 3m}
settlement: {block_time: 4s, batch_interval: 20s, finality_delay: 40s}
cluster: {voters: 3, readers: 1, entry_points: 2}
traffic:
  messages_per_second: 2000
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
checks:
  per_second: 2000
  messages_per_check: {1: 0.97, 8: 0.03}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 15s, do: rollback, chain: 0, depth: 3, every: 60s, times: 59}
  - {at: 45s, do: rollback, chain: 5, depth: 5, reemit: 0.5, every: 60s, times: 59}
  - {at: 90s, do: forge, chain: 3, every: 300s, times: 12}
  - {at: 150s, do: settlement_reorg, depth: 2, every: 300s, times: 12}
  - {at: 200s, do: kill, node: validator-1, for: 10s, disk: keep, every: 600s, times: 6}
  - {at: 270s, do: halt, for: 5s, every: 600s, times: 6}
  - {at: 350s, do: kill, node: reader-0, for: 10s, disk: keep, every: 600s, times: 6}
  - {at: 420s, do: kill, node: chain-2, for: 10s, disk: keep, every: 600s, times: 6}
  - {at: 500s, do: kill, node: validator-2, for: 10s, disk: empty, every: 600s, times: 6}
