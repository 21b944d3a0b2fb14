# Quick cascades, on a chain's word or its agent's: with the leader lost, consumers that flap, sent blocks, false words and agents that fail.
name: words
seed: 91010
duration: 130s
network: {chains: 6, block_time: 2s, announce_rewinds: true}
settlement: {block_time: 2s, batch_interval: 10s, finality_delay: 12s}
cluster: {voters: 3, readers: 1, entry_points: 2}
traffic: {messages_per_second: 3000, same_timestamp_share: 0.01}
checks:
  per_second: 3000
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.75, cross-safe: 0.1, finalized: 0.05}
  mix: {real: 0.9, forged: 0.02, future: 0.01, rolled_back: 0.07}
events:
  - {at: 5998ms, do: rollback, chain: 1}
  - {at: 10998ms, do: kill, node: leader, for: 3s}
  - {at: 11s, do: rollback, chain: 0, depth: 2}
  - {at: 16998ms, do: pause, node: leader, for: 3s}
  - {at: 17s, do: rollback, chain: 2, depth: 3, reemit: 1}
  - {at: 24s, do: flap, chain: 1, per_second: 20, for: 14s}
  - {at: 24s, do: flap, chain: 4, per_second: 2, for: 14s}
  - {at: 27s, do: rollback, chain: 0, depth: 2}
  - {at: 33900ms, do: rollback, chain: 3}
  - {at: 43s, do: rollback, chain: 2, depth: 3, sent: true}
  - {at: 49s, do: false_word, chain: 0, depth: 2, delay: 600ms}
  - {at: 59s, do: false_word, chain: 1, depth: 2, delay: 1600ms}
  - {at: 69s, do: false_word, chain: 3, depth: 3, delay: 1900ms}
  - {at: 71s, do: lag, node: settlement, delay: 800ms, for: 4s}
  - {at: 82s, do: kill, node: agent-0, for: 6s}
  - {at: 85s, do: rollback, chain: 0, depth: 2, every: 4s, times: 2}
  - {at: 95s, do: pause, node: agent-1, for: 8s}
  - {at: 97s, do: rollback, chain: 1, depth: 2}
  - {at: 105s, do: partition, sides: [[agent-2], [chain-2]], for: 8s}
  - {at: 109s, do: rollback, chain: 2, depth: 2}
  - {at: 115s, do: pause, node: settlement, for: 6s}
  - {at: 117s, do: rollback, chain: 4, depth: 2}
