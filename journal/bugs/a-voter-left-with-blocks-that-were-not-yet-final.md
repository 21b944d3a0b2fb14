# A voter left with the only copy of blocks that were not yet final

**Who found it.** A model that tested the operator's tools at 62735a4c, by reading. Another showed it on real processes at 87178bba, 2 times in 2: seven or eight finalized blocks were lost.

**How it showed.** In a story with no archive. Two of three disks refused a block. The third took it, so finality waited for it no longer, and the others let go of it. Its nodes pruned it.
One disk then had room again, and the third voter was removed. The block was finalized later, and its log got retry for good.

**Cause.** A share, and a voter's holdings, had only final blocks. One voter's word lets finality pass a block long before its batch is final, and the backfill fetches it only then.

**Cure.** Such blocks are *entrusted*. A voter that lacks one does not hold its share, and fetches it when it is asked. Holdings list them, and the reading before a removal reads them.
It was considered to have every voter that stays copy them in that reading. One full disk would then hold up a replacement that loses nothing.

**Cost.** Each question looks up every block that is not final. While the voters that stay all run an earlier release, an upgraded one cannot leave beside a dead voter or a low disk: they list no such blocks.

**What is left.** A running voter can still vouch for a new block between the last question and its removal. That needs every other disk to begin refusing in that moment, and the voter keeps its disk, as a reader.

**A wrong guess.** Nobody asks a reader for its share when it replaces a voter, so a sole voter seemed free to leave with everything. But no voter can replace itself, and the two steps are guarded.

**Tests.** `TestMember_AVoterDoesNotLeaveWithTheOnlyCopyOfABlockThatIsNotYetFinal`, whose two cases failed before, and `TestHoldingsNameAnEntrustedBlockThatOnlyAnotherDiskHas`.
