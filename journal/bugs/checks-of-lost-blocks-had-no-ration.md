# Public checks of lost blocks escaped the nodes' ration

**Found by** a model that was testing large and bad input.

**How it showed.** A node lost 120 blocks before their receipts were read. Ten checks a second of their logs, with no key, took its calls from 75 a second to nearly 500.

**Cause.** Blocks above the finalized head were fetched in a lane with no ration, whoever asked and however often.

**Cure.** Once a fetch of a block has failed, clients' requests for it go to their rationed lanes (`internal/logindex/want.go`). Each chain remembers 4,096 such blocks.

**Test.** `TestThePublicIsRationedOnceANewBlockHasProvedLost`

**Cost.** After such a failure, a check may get retry for longer before it gets `rolled-back`. Digests are not rationed, so no notice is later.
