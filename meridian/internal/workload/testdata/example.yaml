name: example
seed: 1
duration: 180s
network:
  chains: 12                      # named 0..11; 0 is the busiest
  block_time: 2s
  block_time_overrides: {3: 1s}
  users: 3000000
  expiry_window: 168h
  history: {span: 1h, messages_per_second: 500}   # final blocks from before the run, below the anchors
  rebuild_delay: 100ms            # from a chain's rewind to its first new block
  rebuild_speed: 4                # the most that a rewound chain outruns real time by; default no limit
  link_delay: 0ms                 # one way, between all processes
  engine_api: false               # with --agents, derived chains seal through their agents; default false
  micros_per_log: 7               # the time that a node takes over each log of a reply, as geth does; default 0
  nodes: {per_chain: 3, settlement: 3, lag: 30ms}   # a chain's first is its sequencer's own; the others are replicas, that far behind
  derived: [8, 9]                 # chains that emit no BatchPosted, and whose nodes have a safe head
  announce_rewinds: true          # sequencers call belay_announceRewind
settlement: {block_time: 12s, batch_interval: 30s, finality_delay: 120s}
cluster:
  voters: 3
  readers: 0
  entry_points: 3
  abandon_after: 20s              # abandon a silent chain without an operator; by default never
  archive: {delay: 30ms}          # old history is in an object store, which takes that long to answer; by default none
  limits: {from: 10s, mbit: 2000, queue: 50ms, cores: 4}   # what each validator has from then on; by default no limit
traffic:
  messages_per_second: 40000      # emitted, and as many consumed
  chain_skew: 1.0                 # Zipf exponent, over sources and destinations
  user_skew: 1.1
  sources: {5: [0, 4], 6: []}     # who consumes from whom
  sources_per_chain: 8            # a chain not listed consumes from that many, drawn by chain_skew; by default from all
  logs_per_transaction: 1         # as on real chains; by default a block has at most 32 transactions
  other_logs_per_message: 1.0     # logs that nobody consumes
  message_age: {fresh: 0.9, minutes: 0.09, oldest: 0.01}   # last few blocks; 1-10 minutes; the oldest unexpired
  same_timestamp_share: 0.01
  accept_at: cross-unsafe         # what sequencers require
  accept_at_overrides: {7: cross-safe}
checks:                           # from the entry points; the sequencers' own come on top
  per_second: 40000
  entry_skew: 0.5
  key_skew: 1.1
  messages_per_check: {1: 0.95, 8: 0.04, 200: 0.01}
  min_level: {local-unsafe: 0.1, cross-unsafe: 0.8, cross-safe: 0.07, finalized: 0.03}
  mix: {real: 0.95, forged: 0.02, future: 0.01, rolled_back: 0.01, expired: 0.005, malformed: 0.005}
events:                           # any event may repeat: every: 20s, times: 3 (in all)
  - {at: 30s, do: rollback, chain: 2, depth: 5, reemit: 0.0}   # reemit: share of logs that come back identical
  - {at: 40s, do: cycle, chains: [0, 1, 4], circular: false}   # at the next timestamp they share
  - {at: 45s, do: forge, chain: 5}                             # consumes a log that never existed
  - {at: 48s, do: ignore_notices, chain: 5, for: 20s}          # goes on building and posting
  - {at: 50s, do: settlement_reorg, depth: 2}
  - {at: 55s, do: settle_other_blocks, chain: 3, depth: 4}     # posts other blocks than it published, and switches to them once they are on settlement
  - {at: 58s, do: withhold_batches, chain: 3, for: 60s}
  - {at: 60s, do: kill, node: leader, for: 10s, disk: keep}    # or empty, old, damaged
  - {at: 70s, do: pause, node: chain-2, for: 8s}
  - {at: 80s, do: partition, sides: [[leader, entry-0], [others]], one_way: false, for: 15s}
  - {at: 90s, do: slow_link, node: validator-1, delay: 200ms, for: 10s}
  - {at: 95s, do: burst, factor: 3, of: checks, for: 5s}       # or messages
  - {at: 100s, do: halt, for: 10s, via: follower}
  - {at: 110s, do: kill, node: chain-2, for: 3s, behind: 40, catch_up: 4s}   # back that many blocks lower, then through the same blocks
  - {at: 115s, do: freeze, node: chain-2-replica-0, for: 30s}                # answers, with the head that it had
  - {at: 120s, do: lag, node: settlement-replica-1, delay: 15s, for: 40s}
  - {at: 125s, do: lie, node: chain-3-replica-1, how: fork, for: 20s}        # or lower, receipts, finality
  - {at: 130s, do: kill, node: chain-4, for: 30s}
  - {at: 145s, do: abandon, chain: 4}                                        # the chain must be silent
  - {at: 150s, do: flood, with: checks, factor: 10, for: 20s}                # or reads, subscriptions, connections, junk
  - {at: 160s, do: flap, chain: 6, per_second: 20, for: 10s}                 # between two branches of its newest block
  - {at: 165s, do: rollback, chain: 2, depth: 3, sent: true}                 # the batcher had those blocks, in a batch that never lands
  - {at: 166s, do: false_word, chain: 1, depth: 2, delay: 1s}                # drops them that long after its next batch, as unsent; the batch lands
  - {at: 167s, do: reset, node: chain-8-replica-0, for: 5s}                  # calls only its anchor safe
  - {at: 170s, do: slow_cpu, node: follower, share: 0.75, for: 5s}           # it loses that share of its CPU time
  - {at: 172s, do: narrow_link, node: leader, mbit: 100, queue: 1s, for: 5s} # each way; the queue is 50ms by default
  - {at: 174s, do: cap_cpu, node: validator-2, cores: 0.5, for: 5s}
