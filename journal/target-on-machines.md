# The target on separate machines

## The questions

On one machine of 32 cores, the simulator takes 12 of its 14 cores at `target.yaml`, and needs several times that after a deep rollback. No whole run has been valid, so none shows what Belay alone would do.

1. Do three validators keep up, through rollbacks and a lost leader, once the simulator has cores to spare?
2. Does capacity grow with six?

The smallest cluster for the first is seven machines of 8 cores: three validators, three for the chains and their agents, and one for the entry points. The second takes three more.

One machine cannot offer the load through faults either, so there is a third question, for eight machines. The entry points need two for JSON.

3. Are the promises kept at the target while validators, agents and nodes fail, on the stream and on JSON?

The first and third are asked again of the last build, as the gate and the client have had cures since.

## The answers

1. **Only just.** On two sets of machines a whole run was valid, with no violation. On a weaker set it fell behind after the second deep rollback, and broke *recovery*. None came near a p99 of 50 ms.
2. **Yes, but by less than the cores.** Over the same 65 s, six validators resumed after a deep rollback in 3.0 to 4.0 s, where three took 4.2 to 5.1. In the calm each took 2.5 cores, where each of three took 3.2.
   So about 1.7 cores of a validator do not shrink: polls, applying, and taking in every log's fingerprint.
3. **No answer or notice was wrong,** on the stream or on JSON. But while the validators catch up they say retry, which *nodes* forbids while a spare node is faulty.

## Every run

Each machine was a virtual AMD EPYC of family 26, with AVX-512 and 8 cores. They were 2 to 3 ms apart, through tunnels that took 1.2 of a validator's cores, and were often full.
*Relay* is a bare relay's p99 in the same run, over a cascade's path. Each set of machines was a new one, and clocks agreed within 10 ms. Times are in ms.

```sh
bin/meridian run WORKLOAD --agents --out DIR --hosts hosts.yaml --host NAME --start TIME --gather   # on every machine
```

| Set | Build | Workload | Valid | Check p50; p99 | Relay | Consumed | Worst cascade | Validators' cores | Broken |
|---|---|---|---|---|---|---|---|---|---|
| 1 | before | `target` | not judged | | | | | 15 | It never caught up after the first rollback, and answered an eighth of the checks. A cycle's notice took 16 s. |
| 2 | cures 1 to 4, and the lookups | `target` | **yes** | 25; 6,861 | 265 | 74% | 143; 227 with the leader lost | 12.8 | **nothing** |
| 2 | the same | its first 65 s, with three readers more | yes | 14; 976 | 391 | 92% | 176 | 18.6 | *nodes*: retries 5 s after a rollback, while the judge counted a node as faulty |
| 3 | cures 1 to 5 | `target-faults` | yes | 1,637; 39,534 | 311 | 35% | 356 | 12.8 | *nodes*; *recovery* at one validator |
| 3 | the same | `target-faults`, in JSON | no: 89% offered | 4,214; 66,990 | 1,228 | 46% | 1,846 | 13.4 | *nodes* |
| 3 | cures 1 to 6 | `target-faults` | yes | 245; 40,329 | 317 | 57% | 292 | 13.3 | *nodes* |
| 3 | the same | `target` | yes | 8,456; 147,027 | 731 | 19% | 401 | 13.9 | *nodes*, ***recovery*** |
| 4 | e0a59cc6, with all seven | `target` | **yes** | 24; 6,212 | 233 | 65% | 4,951; 150 with the leader lost | 12.5 | **nothing** |
| 4 | the same | `target-faults` | yes | 17; 3,095 | 242 | 84% | 166 | 11.4 | *nodes* |
| 4 | the same | `target-faults`, in JSON | yes | 1,721; 67,660 | 320 | 60% | 654 | 13.8 | *nodes* |

A check that is given up after 11 s counts until the run's end, which is where a p99 of minutes comes from. In the second run, a calm second's p99 was 30 to 200 ms.
In the one that broke *recovery* on set 3, the host withheld 6 to 12% of the validators' CPU, and one chain machine's tunnel was nearly full. The strict check of the run before it also took a core of another, at the lowest priority.

`bin/strict check` broke no rule on four records of `target-faults`, which had 19 to 25 million valid answers each. On the last, in JSON, it was stopped unfinished after 130 s, so only Meridian judged that.

In set 4's whole run, seven rollbacks cascaded in 22 to 324 ms. **The eighth took 4,951.** Its one notice named only a consumer, so the dropped block had probably never been agreed. That was not traced.

On one machine of 32 cores with no AVX-512, cures 1 to 5 and the lookups took the whole run's check p99 from 113,512 ms to 875, and what was consumed from 87% to 91.5%. That run was not valid, nor were [the later ones](last-timings.md).

## What made a slow cluster slower

A deep rollback makes five blocks of every chain again. While those wait, most checks are held. In the first run, checks then took half of the validators' CPU, and hashing a ninth.

| | Loop | Cure | By itself |
|---|---|---|---|
| 1 | Each held check was decided again every 500 ms: a quarter of all the CPU. | While a chain's digesting is behind, they wait longer the more there are. | With the lookups, a tenth of the CPU after a rollback. |
| 2 | Four large fetches at once read blocks more slowly than they came. Only hashing ahead had hidden that, and it stops when a chain is behind. | One large fetch for each ten chains. | In the planner's test, 40 blocks of 250 ms take 1 s, from 2.5. |
| 3 | A validator that lost a race gave up its share, to two that could not carry their own. | It keeps its share while the others are overloaded, [unless it is too slow to help](../internal/ingest/digest/pace.go). | Not timed. |
| 4 | Each record looked at every link of every waiting block: 3% of the CPU, on the one goroutine that applies. | It skips chains that the record has not changed. | Not timed. |
| 5 | A slow validator never recovered, as it raced blocks that the others had hashed ahead. Four of six were resting. | A shadow that ends in good time has not lost. | Not timed. One still rests for a while after a start. |
| 6 | A full link made agents late, so the nodes were asked too, for five times the bytes. | The nodes are asked beside only two late agents at once. | The fourth and sixth rows above. Bytes from nodes in 35 s fell from 9.9 to 5.1 GB. |
| 7 | A validator with no room to hold a check said retry, and the Go client's budget rewarded that. The seventh run had 98 million `overloaded` answers. | Only a retry that is answered or held earns more. | In the client's test, 77,667 attempts became under 55,700. It was not run on separate machines. |

## Cheaper lookups

Old messages are a tenth of all, and took a quarter of the CPU. These changes were timed only together: in the calm, a validator went from 4.2 cores to 3.4, on two sets of machines.

- A block that is not in memory cost five touches of a `sync.Map`. A table of our own takes one.
- Each step of a lookup on disk has a loop of its own, and final blocks take that path too.
- A check that waits remembers where its logs were found.

**A wrong turn:** runs in a folder in memory made old lookups look three times as costly. That file system refuses reads that must not wait, so each was made twice.

## What is left

These are shares of the second run's 10.5 cores at 100 s. The hardware's limit for all is 1.5 cores, but it assumes that a touch of memory takes 22 ns when overlapped. Here one by itself takes several hundred.

| Part | Share | What would cut it |
|---|---|---|
| Deciding and answering | 27% | Mapping the open segments would save 5 points. It was not built, as a fault on a slow disk would stop a Go processor, and with it the collector. |
| Verifying and fingerprints | 17% | Nearly half is Keccak. |
| Polls | 12% | Each invalid or cross-safe answer needs a reply that is newer than its check. |
| Go's scheduler | 9% | Fewer polls. |
| Reading checks; matching; receiving receipts; writing files | 4 to 5% each | |

**Not built:** refusing checks so that digesting gets their CPU while it is behind. A cluster with too little room still falls behind after a deep rollback, and stays there until the load drops.
