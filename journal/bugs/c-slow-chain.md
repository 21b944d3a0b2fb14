# C-slow-chain: a notice waits for a slow chain's next block (open)

**How it shows.** A chain whose blocks are over 7 s apart is on an old or disputed branch. A notice that rests on that waits for its next block, and is late.

| The nodes show | A notice is due if | It would be false if |
|---|---|---|
| a posted block that lacks a log, and settlement is slow too | the block stands | both froze across a reorganization, and the log is in the block that replaced it |
| a rival of a block that only a dropped batch had | the chain is on the rival | they froze, and the chain followed the batch |
| a branch that the chain had left | it has gone back | they came back from an old disk |

**Checked.** A separate model's review agrees with each. To ask a node by hash for the block that it has left proves nothing, as nodes keep or drop such blocks as they like. Who had shown the block is recorded already, and is the same in both worlds.

The last row does not cover an old branch that is *lower* than the head which the node had shown. After 8 s that is a rollback whatever the truth. That case is [C-low-on-a-rival](b-second-attack.md).

**Tests.** Those of its row in the README.
