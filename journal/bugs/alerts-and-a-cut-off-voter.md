# One cut-off voter silenced the alerts, and a restart ended them

**Who found it.** A model that played an operator on call, at 12f1ce31.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| A voter was cut off beside settlement's nodes. Every check got retry for 100 s, and no page fired. Nor did one for a chain that ignored a notice. | Those rules asked that every validator agree, and counted the one with the old view. That view could also raise a false page. | A validator that is not ready neither raises a chain's alert nor silences one. If none is ready, `BelayUnavailable` pages. | The last case of `deploy/testdata/alerts_test.yaml` |
| After a rolling restart all was well, though a chain had stopped posting. | The pace of its batches was only in memory, and a chain with no known pace gets 30 minutes. | It is saved every 10 s, in `data/troubles`. | `TestARestartHidesNoLateBatchAndItsOutageMakesNone`, `TestDiagnosis_ARestartDoesNotHideAChainThatHasStoppedPosting` |
| The count of messages consumed in a halt fell, and its page ended with the halt still in force. | It counted only blocks that were not final. | Final blocks are added up as the core forgets them, and the sum is saved in the same file. | `TestDiagnosis_MessagesConsumedAgainstAHaltStillCountOnceFinalAndAfterARestart` |

The pages for a full disk and for refused work now name the voter and the class of client.

**The pace could not come from the agreed log,** as the finder proposed: the log forgets a batch once it is final, and that is just the state of a chain that has stopped. A peer could tell it, but that needs a new message, and does not cover a restart of all.
The file has how long a step has been awaited, and not since when. Otherwise an hour's outage of the cluster would make every chain late, and the status would advise abandons. A restored cluster ignores the file, as its heights have gone back.

**Cost.** One small unsynced write every 10 s. A voter that is still copying logs, or whose disk is full, raises no alert about a chain.

**What is left.** A validator with a new disk starts from nothing. The count misses the blocks that were finalized while it was down, and it falls if blocks that it counted are rolled back.
