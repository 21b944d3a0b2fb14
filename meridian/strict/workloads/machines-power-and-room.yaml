# The leader loses power; then all three at once, in a halt and just after a notice. Then disks are full, one and two at a time.
# The rollbacks, the forgery and the first halt are those of workloads/machines.yaml.
name: machines-power-and-room
seed: 91007
duration: 170s
network: {chains: 12, block_time: 2s, users: 3000000}
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 3}
traffic:
  messages_per_second: 4000
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 4000
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.75, cross-safe: 0.1, finalized: 0.05}
  mix: {real: 0.92, forged: 0.02, future: 0.01, rolled_back: 0.04, expired: 0.005, malformed: 0.005}
events:
  - {at: 11s, do: rollback, chain: 3, depth: 4, every: 20s}
  - {at: 21s, do: rollback, chain: 0, depth: 1, every: 20s}
  - {at: 45s, do: forge, chain: 5}
  - {at: 70s, do: halt, for: 15s}
  - {at: 22500ms, do: kill, node: leader, for: 21s, disk: unsynced}
  - {at: 73s, do: kill, node: validator-0, for: 4s, disk: unsynced}
  - {at: 73s, do: kill, node: validator-1, for: 4s, disk: unsynced}
  - {at: 73s, do: kill, node: validator-2, for: 4s, disk: unsynced}
  - {at: 90s, do: full_disk, node: leader, for: 30s}
  - {at: 95s, do: halt, for: 10s}
  - {at: 140s, do: full_disk, node: validator-0, for: 15s}
  - {at: 140s, do: full_disk, node: validator-1, for: 15s}
  - {at: 142s, do: halt, for: 5s}
