# The read path: how a validator knows that its snapshot is fresh

## The problem

A check sent after anyone has received a notice must reflect that notice, on any validator. A validator that is cut off
must not say valid at all. So each answer needs word from the quorum, asked for after the question arrived.

The first version used etcd's linearizable read, shared among the questions waiting. It is right, but it goes through
the leader. With the leader paused, every validator stopped answering until the election was over: the longest gap was
112 to 125 ms on one site, and about 700 ms with 40 ms between sites.

## Options

**Leases** that a halt or a rollback must wait out. Not built. The promises forbid valid "from a validator that was cut off
from the quorum before the check was sent", and a lease is exactly permission to do that. It would also add its length to
the cascade time whenever a validator is lost, which is the number that matters most.

**Asking a majority for their last log index**, as Paxos quorum reads do. Not built. A record is nearly always in flight, and
the reader must then wait for it to commit, which without a leader it does not. That is the same stall again.

**Floors** (`internal/cluster`). Each voter remembers the highest index that any validator has told it of. A request carries
the asker's index, and the reply the voter's floor. A snapshot may be shown once a majority's floors have reached it, and a
majority asked after the question are not beyond it. It is the read of the ABD register, over an index in place of a value.
Only records that somebody has *applied* raise a floor, so what is in flight when the leader dies holds nobody up.

## Numbers

`workloads/read-path.yaml`: 4,000 checks a second, the leader paused four times, five rollbacks and four halts. Three runs
of each, side by side on one busy 32-core machine; all were valid, with no violation. In the second pair every link has a
delay of 20 ms each way, the clients' and the chains' too. Both paths are in commit 246c846.

| | Linearizable, one site | Floors, one site | Linearizable, 40 ms | Floors, 40 ms |
|---|---|---|---|---|
| Check p50, ms | 1.3–1.4 | **0.63–0.66** | 187–189 | **88–89** |
| Check p99 | 17.5–22.5 | **3.6–4.0** | 761–884 | **169–171** |
| Check p99.9 | 102–110 | **8.5–10.7** | 1,277–1,410 | **347–357** |
| Longest gap | 112–125 | **16–20** | 678–767 | **227–254** |
| Worst cascade, healthy | 14 | 13–17 | 222–242 | 192–200 |
| Worst cascade, leader paused | 113–118 | 105–110 | 705–751 | 585–610 |
| A halt's acknowledgement | 4.1–7.5 | 3.1–6.4 | 232–547 | 126–172 |

Floors won everything, and are the default. The linearizable read stays for an operator's own etcd, whose members keep no floors.

## What it costs

- Floors are in memory. A restarted voter counts for nothing until it has passed one linearizable read ([now](returning-voter.md#a-reader-that-is-ahead), until it is admitted). A machine resumed
  from a snapshot of its memory would not know that it had forgotten, so that is not supported.
- Voters change one at a time, with a confirmation between.
- A cascade still needs the leader: its notice must be agreed. Only the checks stop sooner, since a validator that has seen
  the rollback in its own view vouches for nothing that rests on it.

## Wrong guesses

- I expected floors to slow a cascade and a halt, as each must raise a majority's floors before anyone is told. They are
  faster. The old path also confirmed before telling, and its round trip was the dearer one.
- The first test of the protocol drew its events with a property-testing library, and passed with each rule of the protocol
  broken in turn: the draws favoured commits, so replies rarely raced. With a mix of events for each seed, it catches a
  missing write-back, a floor taken from one reply, and a voter that answers before it has recovered its floor.
