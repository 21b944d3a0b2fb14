# C14: retry beside two healthy replicas (open)

**How it shows.** The sequencer's node comes back one block lower, and dies. The chain is idle. From 8 s on, the top block and all that depends on it get retry, until the chain builds or posts.

**Cause.** `undipped`, in `verdict/nodes.go`, takes a low head to go on while its node is not heard.

**Why it stays.** The replies are those of a sequencer that has rewound, stays low, and is cut off. That is a rollback, and no check that rests on it may be valid after 10 s, "even then".
Saying valid would trade a retry for a wrong answer. `TestALowHeadGoesOnForAnswersOnceItsNodeIsUnheard` holds that side.

**Checked.** A separate model's review found that this holds if "stays for 8 s" goes by the truth. If it goes by what the node has shown, no clock runs before the first rival, and valid would be right in both worlds.
A validator that restarts, or that missed the low head, does say valid. Retry is wrong on one reading and valid on the other, and retry can be taken back, so it stays.

**Test.** `TestNode_ALowNodeThatDiesCausesNoRetryBesideTwoHealthyReplicas`, expected to fail.
