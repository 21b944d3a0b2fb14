# target.yaml, with block times from 1 to 13 s. The chains that events name keep 2 s. Run with --validator-cores 6 --agents.
name: target-block-times
seed: 41
duration: 180s
network:
  chains: 120
  block_time: 2s
  block_time_overrides: {
    1: 1s, 3: 11s, 4: 3s, 5: 8s, 6: 13s, 7: 5s, 8: 10s, 10: 7s, 11: 12s, 12: 4s, 13: 9s, 14: 1s,
    15: 6s, 16: 11s, 18: 8s, 19: 13s, 20: 5s, 21: 10s, 23: 7s, 24: 12s, 25: 4s, 26: 9s, 27: 1s, 28: 6s,
    29: 11s, 30: 3s, 31: 8s, 32: 13s, 33: 5s, 34: 10s, 36: 7s, 37: 12s, 38: 4s, 39: 9s, 40: 1s, 41: 6s,
    42: 11s, 43: 3s, 44: 8s, 45: 13s, 46: 5s, 47: 10s, 49: 7s, 50: 12s, 51: 4s, 52: 9s, 53: 1s, 54: 6s,
    55: 11s, 56: 3s, 57: 8s, 58: 13s, 59: 5s, 60: 10s, 62: 7s, 63: 12s, 65: 9s, 66: 1s, 67: 6s, 68: 11s,
    69: 3s, 70: 8s, 71: 13s, 72: 5s, 73: 10s, 75: 7s, 76: 12s, 77: 4s, 78: 9s, 79: 1s, 80: 6s, 81: 11s,
    82: 3s, 83: 8s, 84: 13s, 85: 5s, 86: 10s, 88: 7s, 89: 12s, 90: 4s, 91: 9s, 92: 1s, 93: 6s, 94: 11s,
    95: 3s, 96: 8s, 97: 13s, 98: 5s, 99: 10s, 101: 7s, 102: 12s, 103: 4s, 104: 9s, 105: 1s, 106: 6s, 107: 11s,
    108: 3s, 109: 8s, 110: 13s, 111: 5s, 112: 10s, 114: 7s, 115: 12s, 116: 4s, 117: 9s, 118: 1s}
  users: 30000000
  expiry_window: 168h
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}
  announce_rewinds: true
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 48s}
cluster: {voters: 3, readers: 0, entry_points: 12}
traffic:
  messages_per_second: 400000
  chain_skew: 0.7
  user_skew: 1.1
  other_logs_per_message: 1.0
  logs_per_transaction: 1
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}
  same_timestamp_share: 0.01
  accept_at: cross-unsafe
checks:
  per_second: 400000
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.97, 8: 0.029, 200: 0.001}
  min_level: {local-unsafe: 0.05, cross-unsafe: 0.88, cross-safe: 0.05, finalized: 0.02}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:
  - {at: 21s, do: rollback, chain: 9, depth: 5, every: 30s, times: 5}
  - {at: 36.2s, do: rollback, chain: 2, depth: 1, every: 60s, times: 3}
  - {at: 70s, do: cycle, chains: [0, 17, 64, 119], circular: true}
  - {at: 111s, do: kill, node: leader, for: 20s, disk: empty}
  - {at: 166s, do: halt, for: 6s}
