# C14: retry beside two healthy replicas (open)

**How it shows.** The sequencer's node comes back one block lower, and dies. The chain is idle. From 8 s on, the top block and all that depends on it get retry, until the chain builds or posts.

**Cause.** `undipped`, in `verdict/nodes.go`, takes a low head to go on while its node is not heard.

**Why it stays.** The replies are those of a sequencer that has rewound, stays low, and is cut off. That is a rollback, and no check that rests on it may be valid after 10 s, "even then".
Saying valid would trade a retry for a wrong answer. `TestADipGoesOnForAnswersOnceItsNodeIsUnheard` holds that side.

**Test.** `TestALowNodeThatDiesCausesNoRetryBesideTwoHealthyReplicas`, expected to fail.
