# A backup's holder could forge the log's copy

**Who found it.** The model that wrote the threat model, which listed it as a limit.

**How it showed.** With a backup and the store's credentials, somebody restored a cluster of their own into the same archive. The next real restore took that copy without a word.

**Cause.** The key that authenticates the copy is in every backup, and at every reader.

**Cure.** Under rules 3 each part is also signed with the takeover key. A restore whose own backup or disk is of those rules asks before it takes what that key has not signed.

The first try demanded a signature on each part that a restore happened to read. A voter that is slow to apply new rules writes one more without, so it now prefers signed parts, and asks only if the others reach further.

**Test.** `TestRestoreAsksBeforeItTakesACopyThatNoVoterSigned`.

**Cost.** A hash and a signature for each object, and one more whole log as the rules rise. A restore also asks after the secret was replaced, or if only a voter without it wrote the last entries.

**What is left.** An earlier release's copy has no signature, and must open. So a restore from that release's backup cannot tell it from a forgery, and asks. Whoever can write to the store can still delete.
