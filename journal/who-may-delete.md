# Who may delete

**The problem.** Three lists of bugs in a row had the index deleting last copies. [The cure of the budget](no-last-copy.md) ended the deleting for room, and with it [the cases of low disks and of an outage](bugs/low-disks-deleted-last-copies.md). But nobody had gone through every path, and several still took an error for an answer.

**The rule.** Only `internal/logindex/delete.go` deletes segments. It needs expiry, or another copy that has just been read through. `Evict` now calls the proof itself, so no caller can leave it out. Only `ENOENT` and `ENOTDIR` mean that a file is not there (`internal/base/absent`).

## Each path

| Path | Its proof | Found |
|---|---|---|
| `Prune` removes a chain's lowest segments | A segment's blocks have expired | It dated a segment by the part that it could read, and let a rolled-back block date an unread segment below. [Both cured](bugs/an-unreadable-file-passed-for-empty.md). |
| `Evict`, on voters' word | They have synced their copies, and read them through | Two could go by each other. [Cured](bugs/two-holders-evicted-on-each-others-word.md). |
| `Evict`, on the archive's | The object has just been read through | Sound. |
| `erase` zeroes a wrong reading, and `unseal` removes its seal | A second hashing | It missed a block in an unread segment, which then stayed wrong. The correction now waits. |
| `Patch` appends a block with holes, whose record hides the old one | The new copy has fewer holes | A page that only failed to be read counted as a hole. Now each hole must be absent here too, or fail its sum. |
| A read's error marks a block as damaged | None | It deletes nothing, and its pages are still read. Left. |
| `appendAligned` truncates after a failed write | It cuts only that write, or a torn record | Sound. |
| `writeSeal` overwrites a seal | It has all 256 records | Left. If records are damaged too, a crash in that write loses what only the seal had. |
| `rewriteRecords` | It only appends | Sound. |
| Memory drops its oldest block | None | A final block whose write had failed was tried again only when a voter was to leave. [Cured](bugs/failed-writes-were-not-repeated.md). One that is not final [now stays](bugs/no-room-anywhere.md). |
| `Survey` lists the folders | | An error counted as an empty folder, for good. Cured. |
| `CheckFormat`, `IsNew`, `MarkFilled` | | The first two took an error for "no mark". Cured. |
| A disk denies a block, says where its blocks end, or lists its holdings. A disk may then be replaced. | | All three took an unread segment for empty. Cured. |
| `retention.CheckLeaving` | Those who stay have the segment's seal, or its blocks | It deletes nothing, but did not have their copies read through. [Cured](bugs/last-copies-left-with-a-member.md). |
| The rest of `retention` | | It changes only digests, each in the place of one that it names. |
| The archiver deletes objects | A table with the agreed digest has expired | Sound: an error ends the round. |
| The archiver overwrites an object | It has assembled all 256 blocks | Left. After a correction the new digest is agreed first, so if the write fails and the validator is lost, the segment must be assembled again. |
| `dropSingles` | Expiry, or the segment's object read through | Sound. |
| The archiver's spool, and the receipts' | Nothing else has their names | The second [ended the validator at a disk's error](bugs/a-disks-error-in-the-spool.md). |
| Transfers: `trim` | The budget | Left: the record is documented as bounded, and has no logs. |
| Transfers: a damaged file is deleted | bbolt failed, or a sum did | A disk's error passed for damage. [Cured](bugs/transfers-took-errors-for-damage.md). |
| Transfers: a new file that fails to open is deleted | Its number is new | Not so if the folder had not been listed. Cured. |
| Transfers: `sweep` deletes objects | The height is final, and no kept notice replaced it | Sound. |

## A segment that cannot be read

| Option | Outcome |
|---|---|
| Keep nothing of a failed load, and load again at each use | Not built. One bad sector would cost all of a segment's records, and every check would wait for that sector. |
| Close it at each tick | Not built. If the failure lasts, the blocks that were appended since would be forgotten, fetched and appended again, without end. |
| Keep what was read, try a second load every 5 s, and close the first if that works | Chosen. No check's path changes. |
| Stop a chain's expiry at an unread segment | Not built. One bad sector would fill the disk. It goes with a final block above it. |

## The model

`TestNoFaultLosesAnUnexpiredLog` runs three whole indexes and fillers on a fake clock, with real files and nodes that have nothing. Each seed draws 30 of: a restart with another budget and disk, a chain's outage, a rollback, more final blocks, a cut link, failing syncs, a stale list of voters, and files or folders that fail to open. After each, every unexpired block that a disk has had must be on some disk. At the end the running voters must read them all.

| Code | Seeds that failed |
|---|---|
| Before these cures, with an earlier draw of faults | 3 of 12, each for a block that was on a disk and never read |
| With them | none of 60 |
| An eviction ignores its proof | 2 of 6 |
| An unread segment is not tried again | 1 of 6 |
| A disk vouches while it evicts | 1 of 30, which CI plays |

At first each disk's size was drawn alone, and some disk nearly always had room for everything. So in every other seed none has.

Its first run under the race detector crashed, in [a bug of Go's](https://go.dev/issue/78156) that the stories already avoid. So it too runs on one processor.

It has no archive, no power cut and no error in the middle of a file. Its goroutines are not ordered by the seed. `-seeds N` plays more than CI's eight, at 1 to 2 s of a core each.
