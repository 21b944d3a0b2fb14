# Testing 87178bba

Three models that wrote none of it tested 87178bba on unchanged programs, for 40 to 50 minutes each, on two to five cores. They found nine bugs, each with a control, and each has its file in [bugs](bugs).
Five were losses: three of finalized logs, and two of transactions that an agent had acknowledged. In two, a void undid a finalized block after a restore. The tester of the core found nothing new, and no check's answer was wrong.

## What held

| Part | How much |
|---|---|
| The core | 39.3 million checks, 584 notices and 179 faults in 15 runs, four of them at peak. They had least ages, the stream of blocks, changes of nodes, narrow links, and chains that leave posted blocks and consume dropped ones. The judge caught an error that was planted for each of 32 promises. An earlier recorder added 456,000 answers. |
| Clients and agents | 17,600 kept transactions under 49 faults, 24,000 held TypeScript checks under 16, and a rebuild of 140 blocks on go-ethereum. |
| The operator's tools | 164,000 answers, through about 30 restores and recoveries, 10 skips, and 71 rounds of damaged files. Upgrades from 12f1ce31 and 62735a4c, and back. |

Not everything was clean, and not all was traced:

- At peak the calm p99 was 33, 81, 82 and 192 ms, on three to five cores that also ran the mocks and the clients.
- Six notices and two recoveries were late. Three notices took 10.0 to 10.6 s, beside the triggers of known issues. The rest came while the mocks ran up to 26 s late.
- The earlier recorder called 14 notices late. Two were traced to known issues, and eight were low heads at 10.0 to 10.5 s. It also called 21 lists of undone blocks wrong. In the two notices that were read, its judge lacked the case.
- On one busy core, a backlog behind links that were 55 to 75% full did not clear in 50 s. With spare cores it did, 3 times of 3.

## Not tried

Derived chains, conductors, wrong clocks, distant voters, settlement with blocks of 12 s, two faults at once at peak, and certificates that expire.

## Leads

- A relayed reply does not say which settings its peer had. So a peer that trails the log may bring a removed node's word. That was by reading, and [is now cured](bugs/removed-node-finalized.md).
- A new disk said `done` before it had the blocks that were not final. That proved [a loss, and is cured](bugs/done-before-the-blocks-that-were-not-final.md).
- A stopped voter can leave with a dead chain's blocks that are not final, or are undone. A newcomer's disk is not read through.
- Two voters' archives are compared by URL, and not by endpoint.
- `belay members revoke` takes any name, however long, and prints it raw.
- While one message is stuck in go-ethereum's pool, no transaction with blobs gets into a block. This is by reading.
- A kept transaction whose nonce another spends is forgotten with no line in the log, if the node once had it.
- `relayer.js` calls a message expired by its own clock.
