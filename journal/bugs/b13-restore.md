# B13: a restore spared a consumer whose source was rolled back (partly open)

**How it showed.** B1 is cross-unsafe in a backup. Its source A1 is then replaced by a block with the same log. After a restore, B1 was cross-unsafe again, though Containment says that it falls.
The log that it names is canonical, so Support held.

**Cause.** A restore forgot the links of all that was not cross-safe, since [a backup's link must not fell what another log has finalized](../anchors-and-restores.md#several-restores).

**Cure.** The links of cross-unsafe blocks are now set aside (`safety/relink.go`). Once settlement and a chain's batches have been read, they count again for each block that cannot have been final.
That is one which is in no final batch, or which consumed from a height that is in none. If its source fell meanwhile, it falls then. A block keeps only the links that its parent lacks, so the child of a spared block does not fall for that block's sources.

**Tests.** `TestRestore_AConsumerInTheBackupFallsThoughItsLogHasReappeared`, and the scripts `restores/unposted-consumer-falls`, `source-falls-before-settlement-is-read`, `final-batch-with-unposted-source` and `spared-consumer-keeps-its-child`.
The property of restores checks that nothing final falls. `TestRestore_ASecondRestoreUndoesNothingThatTheFirstFinalized` fails if such blocks are not spared.

**Cost.** A checkpoint's chains and blocks each have one more optional field. If the source falls before settlement has been read, each consuming chain gets a notice of its own.

## What stays open

B1 and a rival A1' with the same log are both in final batches by the time of the restore. Backup K has B1 linked to A1.

1. No cluster has run since K. B1 was reported cross-unsafe, so Containment says that it falls.
2. An older backup was restored meanwhile. That cluster never knew A1, so it finalized B1, and its log is lost too. Durability says that B1 is finalized again.

K, settlement and the chains are the same in both, and no chain got a notice. So B1 stands. `TestRestore_AConsumerInTheBackupFallsThoughItIsFinalWithItsSourcesRival` is the first world, and is expected to fail.
`TestRestore_ASecondRestoreUndoesNothingThatTheFirstFinalized` is the second.

A child that drew on no higher source block than a spared ancestor did is spared with it. That happens only beside the case above. In the first world the child falls with that ancestor, and a notice for the child alone would tell its chain to rebuild on an invalid block.

## Three narrower cases, which are cured

| The consumer stood though it cannot have been final, if | Now | Script, in `restores/` |
|---|---|---|
| it was in a final batch, and its source's final batches were yet to be taken or read | Its links stay aside until they have been. | `source-proves-never-final-later` |
| the backup held it rolled back, or it was rolled back while its links were aside, and it returned | A gone block keeps those links, and they are judged as any others once it returns. | `rolled-back-consumer-returns`, `consumer-is-rolled-back-while-its-links-are-aside` |
| it was [skipped with no notice](a-silent-invalid.md) and its batch was final, but nothing was final at its source's height | Its reprieve ends. | `reprieved-block-with-a-source-that-was-never-final` |

`rolled-back-consumer-may-have-been-final` is the second world for a block that returns. A checkpoint's blocks have one more optional field.

## What a separate model's review found

A finalized block could fall. Its source's chain had posted a block whose header did not fit its place, and then the real ones. Until that header was read the real batch was ignored, so the source seemed never to have been final.
A link now counts again only if the headers in its source's final batches have been read, or the consumer is in no final batch. Test: the script `restores/misplaced-batch-hides-a-final-source`.

The links that a gone block keeps could fell a sound one. The backup held a consumer and its source both rolled back. They had returned, the source first, and were cross-safe.
If the restored cluster read the consumer first, it found the source gone, and made the consumer invalid for ever, though the same settlement block posted both.
A source that has been gone since the backup is now judged only when the links count again, and not before its chain's nodes have been read. The consumer cannot be digested sooner, so that costs nothing.
Tests: the scripts `consumer-and-source-have-returned`, `consumer-is-read-before-its-returned-source` and `consumer-has-returned-without-its-source`.

A returning block that no notice could name yet falls one record later. The script `unshown-consumer-is-brought-back-by-a-batch` now shows that.

The cure also believes what `agree` of settlement's nodes call final. Nodes that show its new blocks but an old finalized one [count as lying](a-old-finalized-tag.md).

## Tests that were replaced

- The script `restores/backup-older-than-a-restore` said that settlement had been read whole, and only then made its batch final. No lost log can have finalized a block of such a batch, so it now falls. The batch is now final when it is first read, and the script ends as it did.
- The core's model forgot those links too. It now has the same rule, in `model_relink_test.go`, and must still agree exactly.
- For the three narrower cases the model has the new rules too. It spared those blocks, as the core did. The property of restores, which wants nothing final to fall, is as it was.
- The model felled a consumer for a source that was gone in the backup and had returned, as the core did. It has the new rule, and must still agree exactly.

## Since closed

[A copy of the log in the archive](../log-copy.md) cures what stayed open. With no archive it is [a stated limit](../what-no-system-can-do.md).
