# A flipped bit makes a real log invalid for a moment

This bug is open.

**Who found it.** A model that was reviewing the guesses which the promises excused.

**How it showed.** A special build flipped a bit of a log's hash. In 7 of 8 runs, a check called that log invalid.

**The cause.** A check goes by one reading of the block. Only a refutation waits for a second.

**A try that was set aside.** That model had a check say retry until an audit had read the block again, which cured 8 of 8 runs. But a forgery's first answer is then retry. To hold the check instead, forgeries that name a thousand old blocks would need a thousand reads of the nodes, and one that names a pruned block would never be answered.

**Not tried.** To hash each log twice would only move the window, to after the comparison. A second fingerprint of each log, from another validator's reading, would close it. That doubles the reading and the index, and changes its format.

**Tests.** `TestCheck_ASpoiledFingerprintMakesNoRealLogInvalid`, which is marked.
