# A damaged record of transfers ended or hung its validator

**Found by** a model that was testing replication and storage.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| One flipped bit ended the validator at each start, with a stack overflow. | A branch page named itself, and bbolt recursed for ever. | `internal/transfers/tree.go` reads the branch pages as a file is opened. One that is named twice, or is free, condemns the file. | `TestAFileWhoseBranchesMayLoopIsDeletedAsItIsOpened` |
| One flipped bit took memory without bound at each start. A model that was trying to break the cure above found it. | A page's length was 2³⁰ pages, and bbolt listed each to free it. | Each page that a write will replace has its length checked first. | `TestAFileWithAPageThatEndsBeyondItIsNotWritten` |
| A loop or a false length that arose while the file was open ended the validator once. | Only opening a file checked it. | `search.go` makes each search itself, with bounds, in bbolt's mapping. A write first makes its searches there too. That leaves its pages in memory, so only damage to memory can still come between. | `TestABranchThatComesToLoopInAnOpenFileEndsNoValidator`, `TestAWriteToAnOpenFileThatIsDamagedEndsNoValidator` |
| A file that was emptied in use hung the record, and the shutdown. | bbolt panicked while it held a lock. | Each use of bbolt has its own goroutine, for which nobody waits once the file has proved damaged. | `TestAFileThatIsEmptiedInUseHangsNobody` |
| A damaged file of undone blocks was deleted, and not filled again. | Only a start went through the old notices. | So does the loss of such a file. | `TestAnUndoneBlockIsWantedAgainOnceItsFileProvesDamaged` |

**Cost.** A goroutine for each lookup, and at a start a reading of the branch pages. A write searches for each key twice. None was measured. A file whose lock is stuck keeps its disk space until the next restart.

**A failed try.** Checking the branches before each lookup passes that test. But in a file of 95 MB a lookup then took 6.7 ms, and not 8 µs, and the record makes several for each block. It would fall behind in plain use, and lose hashes, to spare one restart after a disk's fault. It also leaves a gap between the check and the lookup.
