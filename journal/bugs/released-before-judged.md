# After a restore, the agent started the batcher on an invalid block

**Found by** a model that was testing the connectors.

**How it showed.** Belay was restored from a backup older than a notice, while the agent waited for `batch_wait`. The block was `live` for 2 s, the agent started its programs, and the block was posted.

**Cause.** `mayRelease` took `live` for proof. It means only that the block is not known to be invalid.

**Cure.** The block must be cross-unsafe.

**Test.** `TestABlockWhoseNoticeWasLostIsNotPostedBeforeItIsJudgedAgain`. Three tests of a block that stands again had given it no level, and now give it that one.

**Cost.** A chain whose block stands again stays stopped until Belay can vouch for that block. `belay status` names `obey.dry_run`, which ends the wait.
