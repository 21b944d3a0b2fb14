# D-restore-void: the notice of a restore's void had no time, and no number

**How it showed.** When `restore` or `recover` voided a posted block that its chain had left, the notice had no `time`. If the backup had never seen the block, it gave its number as 0.

**Cause.** The command applied the record without a date, and a `Void` named only a hash.

**Cure.** It is dated like any other record, and carries the number for its notice.

**Test.** `TestRestore_TheNoticeOfABlockThatARestoreVoidsHasATimeAndNamesTheBlock`.

**Cost.** `Void` has one more optional field.
