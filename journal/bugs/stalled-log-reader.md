# A stalled reader of the log stopped notices and halts

A validator logs each notice and act while it applies the agreed log, and wrote straight to standard error. With that pipe full on all validators, no notice came in 60 s, a halt failed, and `/readyz` said 200. With its reader gone, the validator died of SIGPIPE.

Lines now go through a queue of 4,096, for agents too, and SIGPIPE is ignored.

| Option | Why not |
|---|---|
| Never wait for a line | A crash would lose the lines that explain it. |
| Wait 20 ms for each, until the queue has drained (a trial) | A reader that takes 15 ms a line would slow every notice for ever. |
| **Wait 5 ms, and for none in the 10 s after one was late** | Chosen. A stall costs 5 ms in each 10 s. |

A process that ends waits a second for its queue. A Go panic still writes directly, so a process that crashes behind a full pipe hangs there, like a paused one.

`/readyz` looked only at the quorum's replies, which went on. It now fails too once one entry has been in hand for 2 s.

**Tests.** `TestNoReaderOfTheLogStopsAValidatorOrAnAgent`, `TestAValidatorIsNotReadyWhileItCannotApplyTheAgreedLog`.
