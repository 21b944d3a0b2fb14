# D5: `status` advised abandoning every live chain

**How it showed.** Settlement's nodes were frozen while the chains went on posting. `status` called each chain late, and advised a forced abandon. Following it undid 93 blocks on each of three other chains.

**Cause.** Batches were timed by the clock, also while Belay could not have seen one.

**Cure.** A batch is late only by the time up to which settlement has been read. Belay is *blind* while settlement has a problem, a block of it has gone unrecorded for 5 s, there is no quorum, or a restore is unconfirmed.
It then calls no chain late, and advises no abandon or void. An overloaded validator advises none for a block that it has not read. A late chain is threatened only if one that posts in time waits for it.
The previews of `abandon`, `retire` and `void` say what Belay cannot see.

**Tests.** Those in `internal/diagnosis/blind_test.go`, and `TestAPreviewSaysThatSettlementCannotBeSeen`.

**Cost.** While settlement is down, `status` names no way out of another wait. The commands still work.
