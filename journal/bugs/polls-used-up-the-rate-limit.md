# Belay's own polls used up settlement's rate limit

**Who found it.** A model that was reviewing the late notices.

**How it showed.** The provider served one request a second. A block's receipts were refused again and again, and in 9 of 16 runs a rollback had no notice in 60 s. The others took 20 to 57 s.

**The cause.** Polls and reads share one pause after a refusal, and a poll nearly always came first.

**The cure.** A node's polls yield, for up to 4 s, to a read of settlement that it has refused. In 16 runs the notice then took 5 to 13 s.

**Tests.** `TestSettlement_ABlockIsReadWithinARateLimit`.

**Cost.** Checks that need that node get retry while it yields. The notice can still be late, which is the known issue `C-throttled`.
