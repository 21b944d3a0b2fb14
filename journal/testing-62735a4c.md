# Testing 62735a4c

Three models that wrote none of it tested 62735a4c on unchanged programs, for about 45 minutes each, on two or three cores. So the load was light throughout. They found eleven bugs, each with a control, and each has its file in [bugs](bugs).
Four were losses: three of finalized logs as a member left, and one of transactions that an agent had acknowledged. In one, a void undid a finalized block. No check's answer was wrong.

## What held

| Part | How much |
|---|---|
| The core | 461,000 checks and 155 notices, with voters killed, paused, cut off, and on old or empty disks. 46,000 valid answers under least ages, 55,000 events of the stream, 61,000 waits for blocks and 89 changes of nodes. 259,000 answers in an earlier recorder, with narrow links and capped CPU. 143,000 logs of awkward shapes, hashed with AVX-512, AVX2 and neither. Six rejoins over a thin link. |
| Clients and agents | 218 faults under both clients' streams, waits and checks. 920,000 events from saved cursors. 580,000 logs from nodes, agents and pushes, some false. 2.9 million checks in a flood, which never drew `overloaded`. The Engine guard on go-ethereum, with 14 kills and pauses. |
| The operator's tools | 181,778 answers and 553 notices, through about 40 restores and recoveries, cut rejoins, power cuts, and frozen, failing and full disks. The upgrade from 12f1ce31, and back. |

Some reports of their checkers were put down to something else, and not all were traced:

- Eight notices took 11 to 18 s. The recorder's judge puts each down to a lost quorum, or to unreached nodes or settlement.
- Two sound logs were called invalid, on a chain whose replicas trail by 100 and 400 ms. One check came 26 ms after an unannounced rival was sealed, which [Nodes](../docs/guarantees/promises.md#nodes) allows. The other has no timing. In a run aimed at this, all 118 such answers came within 98 ms of a seal.
- Of 24 reports of a wrong list of undone transactions, the three that were looked at were the judge's error.
- One validator ended by SIGHUP, whose sender was not found.

## Not tried

Peak load, derived chains, conductors, the bound on the state, real overload of the validators by clients, certificates that expire, and the examples.

## Leads

- A chain never went on after `kill -9` of its go-ethereum. That is [the node's own fault](bugs/unsaved-geth.md).
- A stream's `undo` could name a rival block's notice. That was [real, and is cured](bugs/an-undo-named-a-rivals-notice.md).
- A Go stream once gave four `apply` events after another connection had the notice that undid them. That run was not traced, but a slow reader gives just that, and then the `undo` (`TestStream_AnApplyThatANoticeOvertakesIsFollowedByItsUndo`). No promise orders two connections. A follower that comes after the notice gets no such event.
- Hung nodes of many chains share the budget for repeated polls with all others.
- Beside slow chains, a slow validator may never be overtaken, and a slow peer's pull never raced.
