# The agreed log over full links

**The problem.** Three voters needed 1 Mbit/s between them, and had 4. After a partition of 30 s they [committed nothing](bugs/log-on-full-links.md), for as long as we watched.
A voter that restarted on such links [never came back](bugs/rejoin-starts-over.md). In both, each layer took lateness for loss.

| Layer | What it did when something was late |
|---|---|
| A follower | sent the whole proposal again each 500 ms |
| The batcher | gave the record up after 5 s, and its caller made another |
| The reporters | all proposed the same headers after 2 s, and at once after a partition, in which each had been first |
| Raft | sent a probe of up to 256 kB again for each heartbeat that was answered |
| The stream | kept 64 MB of all that, even for a past term, with acknowledgements and halts behind it |
| The voters | gave up a leader whose heartbeat was 100 ms late, and sent everything to the next |
| The planner | digested a block again whose digest was waiting for the log |
| Health | sent its list of claimed blocks, which grows with the backlog, 20 times a second and ahead of the log |

## The rules

1. **A record is sent to each leader once.** The leader's status lists what it has taken. A large record counts as lost only when a status that followed it on the same stream has arrived, and the list lacks it.
2. **A large record waits for room,** at its proposer and again at the leader, where it can be canceled and passed. There is room while under 32 kB is queued on the streams to a quorum. So there is no window in bytes, and a slow disk or a long round trip throttles nothing.
3. **All that is small passes bulk:** votes, acknowledgements, raft's heartbeats and urgent proposals. They share the heartbeats' channel, which 12f1ce31 already reads with the same handler. The kernel holds 32 kB that nothing can pass, where it held 128.
4. **What has become useless is withdrawn** from the stream's queue, at a new term or a new member. A repeated probe has no entries. Bulk does not go round a stream that is only late.
5. **The leader says how long records wait, and how large one should be** to cross its links in 300 ms. Records shrink to that, down to 32 kB. The later validators' turns, and overtaking, wait that much longer. The batcher gives up only once the log has agreed nothing for 5 s.
6. **Bytes are a sign of life.** Before a peer is given up, the kernel is asked when data last came from it. That also covers a reader that waits for a processor. And a peer gets twice as long as the network has lately held up a status. Both end at seven timeouts, as before, and the second [at 2 s](bugs/a-lone-voter-claimed-a-quorum.md).
7. **On a full stream the list of work gets 20 kB/s.**
8. **A rejoin keeps what it has.** A member that stops before it has served leaves its committed log to the next, in memory. A download goes on from its last byte, and belongs to the engine, so there is one at a time.

Rule 8 changes no rule for when a member stops or votes, but that one not yet admitted no longer goes by its old roster in judging a deadlock. So `spec/` is as it was.

## Measured

Three voters as processes on two cores of a shared machine, with `tc` between them: 50 ms of queue, packets of 1,500 bytes, BBR. **Each figure is one run,** unless it says otherwise.

| Blocks of 200 ms, and a partition | cf3234a8 | Now |
|---|---|---|
| 6 chains, 30 s, on 4 Mbit/s: level again | not in 40 s, with nothing committed | within 15 s (three runs, and within 10 s in one) |
| Changes of leader from the partition on | 21 | 2 |
| Halts while it catches up | none in 5 s | up to 1.9 s (two runs) |
| 12 chains, 60 s, on 8 Mbit/s: level again; halts meanwhile | not run | within 15 s; 0.3 to 1.6 s |
| 6 chains, 30 s, on 2 Mbit/s, of which the calm takes 1.2 | not run | within 40 s; halts took 2.6 to 4.2 s, and one failed |

| A follower reboots, with an hour unposted, on 4 Mbit/s | cf3234a8 | Now |
|---|---|---|
| Ready again | not in 60 s, with a log of 4.3 MB; of 3.5 MB | in 20 s with 5.4 MB; in 24 s with 4.1; in 28 s with 2.5; in 17 s with 2.3 |
| The same, cut off for 1 s in every 6 | not reached | in 23 s with 2.3 MB; in 19 s with 3.0; in 23 s with 3.4 |
| The other two meanwhile | in one of the two runs, 16 s behind and not ready | at most 2 s behind |

Those links carried 3 to 3.5 Mbit/s before the restart, much of it for that hour's transfers and second hashings. The download gets only one connection's share beside them.
By the whole link's rate, the aim of 1.5 times the bytes' time and 5 s was met in one rejoin of the seven. We did not time one on idle links.

**Each rule's own gain** was measured in the engine's simulation, on links of 128 to 512 kB/s, by taking that rule out.

| Without | Then |
|---|---|
| the list of what is taken; or the wait for the queue to empty | a proposal is sent twice, and 18 appends make 24 entries |
| the wait at the leader | a halt takes 2.8 s, or 4.2 beside a dead voter, against under 1 |
| small messages passing | a record that takes 2 s to cross a link is never committed |
| empty probes | 128 kB of entries take 786 kB |
| withdrawal | a rejoin of 2.1 MB takes 4.3 MB |
| bytes as a sign of life; or the measured wait | there are elections |
| the log that is kept | a rejoin of 4 s, cut every 2 s, never ends |

Rule 7 was measured on processes. On 2 Mbit/s, with the first six rules, the log still stalled and fell 80 s behind: lists of 7 kB took over half of each link. With it, it was 5 s behind after 30 s.

**The cost in the calm.** `cascades-leader.yaml` at a quarter of its load, twice each in turn: cascades with the leader killed took 13 to 25 ms before, and 16 to 27 now. With it paused, they took 14 to 22, and 15 to 20. Two cores are too noisy to show less than a few milliseconds.
For some seconds after a link has held statuses up, a silent leader is noticed later, by up to 600 ms. The roll call does not wait for that.

**Beside 12f1ce31,** one and then two of three voters were upgraded under load, with empty disks, partitions and paused leaders. Each release rejoined from the other, and all 27 halts were acknowledged. An old leader lists nothing, so a proposal is repeated 500 ms after it has left. An old peer takes an omitted list of work for an empty one.

## The options that lost

None of these was built.

| Option | Why not |
|---|---|
| A window of uncommitted bytes | One that suits 4 Mbit/s throttles distant voters and slow disks. |
| Records that shrink when commits are slow | Each record costs time for every chain, so that would feed a shortage of processors. |
| A channel of its own for small messages | 12f1ce31 drops a channel that it does not know. |
| A rejoining member that never stops | It must stop, so that it can resume or report for a bootstrap. |
| Reusing the checkpoint on the voter's disk | Each validator saves its own, at its own index, so the bytes seldom match. |

## Wrong guesses

- **That the log was the only bulk on the stream.** We found the lists of work only by counting bytes on a narrower link.
- **That a new member could acknowledge its checkpoint, and then its entries.** The leader answered the first by sending all the entries again.
- **That new connections filled the link** when nodes and peers share one. There were only 2 to 4 a second.

## What stands in the way

Later work took up [halts and hand-overs](bugs/halt-behind-entries.md), [a narrow leader](bugs/a-narrow-leader-kept-the-lead.md) and [rejoins](bugs/rejoin-starts-over.md).

- **No order on a stream helps when its packets are lost.** [Downloads must not overfill the link](bugs/log-on-full-links.md#with-nodes-on-the-same-link).
- **On links that are over half full in the calm, a halt takes more than 2 s** while the log catches up. Blocks' logs and transfers go by other connections, which take their share of the link.
- **The leader waits for a quorum's streams only.** The other follower can fall seconds behind, and a halt through it then fails.
- **A leader on full links looks distant,** and tries to hand over every 5 s. Each try holds records up for 200 ms. It cannot tell its own thin link from links that are all thin.
- **The first records after an outage have their full size,** up to 512 kB, as nothing has been measured yet.
- **Work that could wait does not yield to a rejoin,** or to a log that is backed up. Transfers and second hashings go on at full pace between peers.
- **A download begins again** if its giver has saved a later checkpoint by the time that it is taken up, or stays away for 1.5 s. It is not paced.
- **One election in a run of the target is not explained.** It came 355 ms into a rollback, with all cores full and no roll call. A stream's reader that waits for a processor while the ticks run on time would do that, and rule 6 covers it. A leader that was frozen for 100 ms would too, and no rule can.
