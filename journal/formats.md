# Formats: the log says by which rules it was written

## The problem

A restart replays the agreed log. At de916af3 it did so by whatever rules the new program had, so any cure in the core could rewrite notices that had been served.
A review of the structure showed that by de916af3's rules, three of baa0000's nine saved logs lose a notice. They had been chosen as hard cases. It also wrote four tests, which all failed:

- A replica skipped a record of a new kind, or with one more field, and so could miss a halt.
- `restore` dropped such a record silently.
- The index deleted the files of any other format.
- A log of format 2 was read as format 1.

By reading, a heartbeat with one more field was dropped. No test opened a whole folder, backup or archive of the release.

## What was chosen

It follows pebble's format major versions. [Formats](../docs/internals/formats.md) has the result.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a cluster move to new rules? | In place, by a number in the state | By backup and restore, as from baa0000. That halts the cluster and makes notice numbers leap, and it still needed the old rules: a flag with 16 uses, [found one by one](bugs/a-move-notices.md). |
| Who activates rules 2? | The record that opens the log when all voters start. It precedes every new record. | A separate `Activate` after the start. Other records could come first, and all code outside the core would have had to work under rules 1 too. |
| Who activates later rules? | Any validator, once all voters and running readers have supported them for 10 s | An operator's command, which would be forgotten, and leave cures off. Waiting for stopped readers too: the roster keeps those until it has 256 members. |
| An unreadable record | Stop. | Telling "too many fields" from garbage, and skipping garbage. RLP's error has no type, and a guess is what went wrong before. A reader could now stop every voter, so the leader decodes a reader's whole record first. |
| The index's and the archive's version | A mark in a file's or an object's name | A number inside a file, which damage could raise. The folder's name hashes the key with the format, so another cluster's files look like a later format's. Both are now kept. |
| Side files | A member `format` | Refusing unknown members. They have no checksum, so one flipped bit in a name would keep a validator from starting. |
| Added fields in peers' messages | One function that trims them, after a strict decode has failed | A field tagged `tail` in each struct, as in Ethereum's EIP-8. It was tried in the heartbeat, but it makes a struct unfit to be a map's key, and each nested struct needs its own. Protobuf, as the review advised, would have added generated code for six messages. |

de916af3 cannot be changed, and would skip this release's records. So the state file gained a first byte at which it fails, and backups and checkpoints have new numbers.
The state file is rewritten only when the cluster starts under the new release. Until then an operator can go back.

The code that read versions before de916af3 is deleted, with `scripts/simulate-earlier.sh`. Both are in that release.

## The saved data

The cluster is 143 kB. `TestUpgradeInPlace… -save-release` made it, with de916af3's program.

Those chains stand still in 2023, so that every run builds the same blocks. Since timestamps withhold, a release concludes nothing from such chains, and the save failed.
So a save now begins its chains ten minutes ago, and adds fillers while the release works. It writes their timestamps to `times.json`, from which a later run builds the same blocks. A trial save passed all 11 stories that read one. It took 7.8 MB, mostly the log's encrypted copy.

For the logs, [a patch](experiments/save-simulated-logs.patch) makes the simulation write what its replicas applied:

```
go run ./test/simulation/build -o bin/simulate && SAVE=FOLDER bin/simulate -seeds 360 -keep-going && gzip -9n FOLDER/*
```

Seeds 0 to 359, and 1000 to 1149 with `-restores`, gave 494 logs of under 600 kB. Seeds that shrink the core's bounds were left out, as no real program could replay them.
The first 36 reached 818 of the core's blocks of statements, and all 494 reached 1,079. So 64 more were chosen, by what each added for its size. The 100 reach all 1,079, take 1.5 MB, and replay in 2 s.
They have no keys and no archive, which the saved cluster has. A replay must also give the very state of the release's last checkpoint, as one validator may replay while another is sent that.

659892ff's 100 logs were chosen in the same way from 331, and reach all 1,635 blocks that those do. 82 have derived chains. The patch now applies to that release.

12f1ce31's came from 320, by the same patch. 47 reach all 1,662 blocks that those do, and the other 53 are small ones. 44 have derived chains.
That release refuses to abandon a derived chain, so its cluster with derived chains has a void in place of the abandon. It also tells a copied folder from its original, so the stories delete `data/log/origin` as they unpack one.

## Tried with real processes

Three voters and a reader ran de916af3's program.

- One voter was upgraded alone. Each side logged its refusal of the other, the rest went on serving, and that voter then went back.
- All were stopped and upgraded in place. They were ready after 0.65 s, and the next notice had the next number.
- de916af3 then refused all four folders and left them as they were. It refused a new backup too.

No later release exists yet. `TestUpgradeOfOneValidatorAtATimeActivatesNewRulesAfterTheLast` plays one, which differs only in the rules that it says it supports. It has no load.

## Not foreseen

A [seal](seal.md) stores the state's fingerprint, which until then was only compared between running validators. So the fingerprint is a format too, and a test pins it.

## The upgrade from 12f1ce31

The strict check's scene `rolling-upgrade` was played once with the real 12f1ce31 as the first program, and 2e5151e7 as the later one. Each validator got 600 checks a second, and a rollback came before each step. No rule broke in 151,861 valid answers, and the longest gap between them was 0.25 s. That was before the second hashing, and it is far below peak.
The scene's `init` gives `--no-archive`, which a wrapper took out.

## What each number of the rules changed

Rules 3 refuse an abandon of a derived chain, and note where a chain was retired, where settlement last turned, and the chains' latest timestamp at each notice. They also bound the edges that a chain's blocks keep, and the halts of one credential.

They refuse the retirement of a restored chain that may have posted more, send a retired derived chain back to its finalized blocks, and need no room for an `unsent` announcement. Under them each part of the log's copy is signed, and a restored cluster ignores the takeovers that it knows to be earlier.

A restore from earlier rules notes its time. Blocks up to then are judged by 659892ff's view of [activation](../docs/using/derived-chains.md#activation), as the lost log may have finalized them.

Rules 4 add these:

- The confirmation of a restore notes its time, the chains that only the archive knows of, and whether the restore went without the archive's latest copy. An earlier block that consumes from an unknown chain waits.
- After a restore, a conflict with a posted block does not wait for rivals that are above it.
- A `Configure` record sets the agreed settings: chains' nodes, admin credentials, `auto_halt` and `abandon_after`. An `AddChain` may bring its nodes encrypted.
- `SetFork` gives a derived chain the activation that its rollup nodes have, and says when that has passed.
- The core keeps [the record of each chain's latest rebuild](../docs/using/rebuilds.md#the-record), which agents and operators change.
- The digests of [blocks that are archived singly](../docs/running/archive.md#a-disk-that-is-new-or-short-of-room), in the records `ArchivedBlock` and `ForgetBlocks`.
- `KeepDigests` gives a restored cluster [the digests of a copy that it gives up](../docs/running/archive.md#the-archive-after-a-restore).
- A route may have [a least age](../docs/running/routes.md#demand-an-age), and a second setting that its destination's key makes. A `SetRoute` may keep the level.
- A digest makes finality wait for its block's second hashing, which a `Hashed` record reports. `ArchivedOnce` lists the blocks that were archived without one.
- A later piece of a long batch is marked, and [counts only after the piece before it](bugs/tail-of-a-long-batch.md). Each chain notes which batch settled its finalized head.
- The gate's records say [by which settings their nodes were read](bugs/removed-node-finalized.md), and are refused if there are later ones.
- Once 16,384 keys have been issued, a new one [takes the place of one that was revoked](bugs/only-16384-keys.md).
- A head may be marked as old. It then leaves its chain abandoned.
- An `unsent` announcement of a block that was never agreed [invalidates the blocks that had declared it](bugs/announced-and-never-agreed.md).
